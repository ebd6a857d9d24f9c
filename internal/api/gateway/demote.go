package gateway

import (
	"net/http"
	"strings"

	"github.com/coralreel/coralreel/internal/platform/audit"
)

const demotionSuffix = "/release"

// handleDemotion serves the storage class STANDARD_IA, so that an S3 gateway needs no access to the admin listener.
func (server *Server) handleDemotion(request *http.Request, _ *audit.Operation) (response, error) {
	name := strings.TrimSuffix(request.URL.Path[len(videoPathPrefix):], demotionSuffix)
	id, err := server.authorizeChange(request, name, server.options.IsAdminToken, "admin")
	if err != nil {
		return response{}, err
	}
	// CheckVideo refuses a deleted video, and a group that this node's map lacks.
	if err := server.options.Backend.CheckVideo(request.Context(), id); err != nil {
		return response{}, err
	}
	return response{status: http.StatusNoContent}, server.options.DemoteVideo(request.Context(), id)
}
