package admin

import (
	"context"
	"net/http"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// serveErasure answers for a deleted video too, unlike handleVideo.
func (server server) serveErasure(writer http.ResponseWriter, request *http.Request) {
	id, err := server.Signer.Authenticate([]byte(request.PathValue("id")))
	if err != nil {
		httputil.WriteProblem(writer, http.StatusNotFound, err.Error())
		return
	}
	writeJSON(writer, status.FindErasure(request.Context(), server.Node.Network.GetView(), id))
}

// GetErasure returns the nodes that have, or may have, bytes of a video on a disk.
func (c *Client) GetErasure(ctx context.Context, id videoid.ID) (erasure status.Erasure, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodGet, "/v1/videos/"+id.String()+"/erasure", nil, &erasure)
	return erasure, err
}
