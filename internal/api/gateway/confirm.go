package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const confirmationSuffix = "/confirmation"

// handleConfirmation needs a token, because each request crosses regions. Its method is POST, so that no
// cache answers it.
func (server *Server) handleConfirmation(request *http.Request) (response, error) {
	name := strings.TrimSuffix(request.URL.Path[len(videoPathPrefix):], confirmationSuffix)
	id, err := server.authorizeChange(request, name, server.options.IsListToken, "list or admin")
	if err != nil {
		return response{}, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), backendTimeout)
	defer cancel()
	return response{status: http.StatusNoContent}, convertRetainedError(server.options.ConfirmNotDeleted(ctx, id))
}

// convertRetainedError gives a retained video 409. The export of release 0.6.0 records a tombstone for a 410, and its
// import would then purge the restored video.
func convertRetainedError(err error) error {
	if errors.Is(err, videoid.ErrRetained) {
		return newRequestError(http.StatusConflict, "%v", err)
	}
	return err
}
