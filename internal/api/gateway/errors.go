package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"

	"github.com/coralreel/coralreel/internal/core/videoid"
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
	if errors.Is(err, videoid.ErrDeleted) {
		return http.StatusGone
	}
	return http.StatusServiceUnavailable
}

// trimExtension removes what players and CDNs use to recognize a video.
func trimExtension(name []byte) []byte {
	text, _, _ := bytes.Cut(name, []byte("."))
	return text
}

// authenticateRead is authenticateID, except that it computes no MAC for an ID that is in the cache.
func (server *Server) authenticateRead(name []byte) (videoid.ID, error) {
	if id, err := videoid.ParseBytes(trimExtension(name)); err == nil && server.options.Backend.IsStartCached(id) {
		return id, nil
	}
	return server.authenticateID(name)
}

func (server *Server) authenticateID(name []byte) (videoid.ID, error) {
	id, err := server.options.Signer.Authenticate(trimExtension(name))
	if err != nil {
		return id, newRequestError(http.StatusNotFound, "%v", err)
	}
	return id, nil
}
