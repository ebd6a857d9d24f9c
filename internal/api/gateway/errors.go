package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
)

// requestError is an error of the client, with the status that reports it.
type requestError struct {
	status int
	detail string
}

func (err *requestError) Error() string { return err.detail }

func newRequestError(status int, format string, arguments ...any) error {
	return &requestError{status: status, detail: fmt.Sprintf(format, arguments...)}
}

// getErrorStatus maps every error to its status. Only an invalid ID gets 404, because no other error proves
// that the video does not exist.
func getErrorStatus(err error) int {
	if clientError, ok := errors.AsType[*requestError](err); ok {
		return clientError.status
	}
	if errors.Is(err, videoid.ErrDeleted) || errors.Is(err, videoid.ErrRetained) {
		return http.StatusGone
	}
	if errors.Is(err, videoid.ErrBlocked) {
		return http.StatusUnavailableForLegalReasons
	}
	if errors.Is(err, visibility.ErrSuperseded) {
		return http.StatusPreconditionFailed
	}
	if errors.Is(err, visibilitystore.ErrNotFinalized) {
		return http.StatusConflict
	}
	if errors.Is(err, upload.ErrOutcomeUnknown) { // 503 promises that nothing is published.
		return http.StatusGatewayTimeout
	}
	return http.StatusServiceUnavailable
}

// authenticateID ignores an extension of name, which players and CDNs use to recognize a video.
func (server *Server) authenticateID(name []byte) (videoid.ID, error) {
	text, _, _ := bytes.Cut(name, []byte("."))
	id, err := server.options.Signer.Authenticate(text)
	if err != nil {
		return id, newRequestError(http.StatusNotFound, "%v", err)
	}
	return id, nil
}
