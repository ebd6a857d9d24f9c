package gateway

import (
	"context"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// serveReadOnLoop answers a GET of one short range of one cached chunk, for which nothing can block.
func (server *Server) serveReadOnLoop(
	_ *eventloop.Loop, request *httpserver.ReadRequest, writer *httpserver.ResponseWriter,
) httpserver.ReadOutcome {
	read := videoRead{server: server, request: request, writer: writer}
	if request.IsHealthCheck || request.IsHead || read.authenticateName() != nil {
		return httpserver.ReadDeclined
	}
	read.tag = computeEntityTag(&read.id)
	var rangeStorage [1]byteRange
	status, ranges, err := planRead(rangeStorage[:0], request, &read.tag, read.id.GetSizeBytes())
	if err != nil || len(ranges) != 1 || ranges[0].end-ranges[0].start > httpserver.MaxLoopBodyBytes {
		return httpserver.ReadDeclined
	}
	index, lastChunk := ranges[0].getChunkIndexes()
	if index != lastChunk {
		return httpserver.ReadDeclined
	}
	chunk, isCached := server.options.Backend.GetCachedChunk(read.id, index)
	if !isCached {
		return httpserver.ReadDeclined
	}
	_ = read.sendBody(context.Background(), status, ranges, chunk, nil) // The writer keeps its error.
	return httpserver.ReadAnswered
}
