package gateway

import (
	"net/http"
	"strings"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

const verificationSuffix = "/verification"

// handleVerification needs a token, because it makes the disks read a whole video. It has no backendTimeout for the same reason.
func (server *Server) handleVerification(request *http.Request) (response, error) {
	isValid := func(token string) bool {
		return server.options.IsUploadToken(token) || server.options.IsListToken(token)
	}
	if err := checkToken(request, isValid, "list or upload"); err != nil {
		return response{}, err
	}
	id, err := server.authenticateID([]byte(strings.TrimSuffix(request.URL.Path[len(videoPathPrefix):], verificationSuffix)))
	if err != nil {
		return response{}, err
	}
	if err := server.options.Backend.VerifyVideo(workclass.WithClass(request.Context(), workclass.Batch), id); err != nil {
		return response{}, convertRetainedError(err)
	}
	header := http.Header{httputil.VerificationField: {httputil.DeviceVerification}}
	return response{status: http.StatusNoContent, header: header}, nil
}
