package admin

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// serveContent sends a whole video as a batch read, even if it is blocked or within its retention, because an export
// must keep it. So a list token does not suffice.
func (server server) serveContent(writer http.ResponseWriter, request *http.Request) {
	id, isValid := server.authenticateVideo(writer, request)
	if !isValid {
		return
	}
	audit.GetOperation(request.Context()).RecordStart()
	ctx := workclass.WithClass(request.Context(), workclass.Batch)
	if hasHeader, err := server.sendContent(ctx, writer, id, request.Method == http.MethodHead); err != nil && !hasHeader {
		writeVideoProblem(writer, err)
	}
}

// sendContent writes the header once it has the first chunk. After a later failure, net/http closes the connection
// short of Content-Length.
func (server server) sendContent(ctx context.Context, writer http.ResponseWriter, id videoid.ID, isHead bool) (hasHeader bool, err error) {
	lastChunk := id.GetChunkCount() - 1
	if isHead {
		lastChunk = 0
	}
	stream := server.Node.OpenStreamIgnoringRecord(id, lastChunk)
	defer stream.Close()
	controller := http.NewResponseController(writer)
	for index := 0; index <= lastChunk && err == nil; index++ {
		chunk, readErr := stream.ReadChunk(ctx, index)
		if readErr != nil {
			return index > 0, readErr
		}
		if index == 0 {
			writer.Header().Set("Content-Type", "application/octet-stream")
			writer.Header().Set("Content-Length", strconv.FormatInt(id.GetSizeBytes(), 10))
			writer.Header().Set("Cache-Control", "no-store")
			writer.Header().Set("X-Content-Type-Options", "nosniff")
		}
		_ = controller.SetWriteDeadline(time.Now().Add(bodyStallTimeout)) // Only a test recorder lacks deadlines.
		_, err = writer.Write(chunk.Data)
		chunk.Release()
	}
	return true, err
}
