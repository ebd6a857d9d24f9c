package gateway

import (
	"net/http"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// isHotRead reports whether request reads a video, or its manifest, which is hot, or of which this
// node has cached every requested chunk. A health check counts too, because a load balancer
// sends no hot read to a node that fails it.
func (server *Server) isHotRead(request *http.Request) bool {
	if request.URL.Path == healthPath || request.URL.Path == healthPath+"/regions" {
		return true
	}
	id, isValid := server.authenticatePath(request.URL.Path)
	if !isValid || request.Method != http.MethodGet && request.Method != http.MethodHead {
		return false
	}
	tag := id.ComputeEntityTag()
	_, ranges, err := planRead(nil, &httpserver.ReadRequest{Range: request.Header.Get("Range"), IfRange: request.Header.Get("If-Range")}, &tag, id.GetSizeBytes())
	for _, part := range ranges {
		firstChunk, lastChunk := part.getChunkIndexes()
		for index := firstChunk; index <= lastChunk; index++ {
			if !server.isCached(id, index) {
				return server.options.Backend.IsHotVideo(request.Context(), id, firstChunk, lastChunk)
			}
		}
	}
	return err == nil || server.options.Backend.IsHotVideo(request.Context(), id, 0, 0)
}

func (server *Server) isCached(id videoid.ID, index int) bool {
	chunk, isCached := server.options.Backend.GetCachedChunk(id, index)
	chunk.Release()
	return isCached
}
