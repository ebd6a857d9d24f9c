package gateway

import (
	"context"
	"net/http"
	"strings"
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
	return response{status: http.StatusNoContent}, server.options.ConfirmNotDeleted(ctx, id)
}
