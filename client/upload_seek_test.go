package client

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

// inertSeeker is an adapter that gives a stream a Seek method without an effect.
type inertSeeker struct{ io.Reader }

func (inertSeeker) Seek(int64, int) (int64, error) { return 0, nil }

func TestUploadIsNotRepeatedIfSeekDoesNothing(t *testing.T) {
	cluster := clienttest.Start(t, 2)
	injectFault(cluster, isVideoRequest, 1, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		_, _ = io.CopyN(io.Discard, request.Body, 1)
		abortConnection(writer, request, next)
	})
	source := inertSeeker{bytes.NewReader(generateContent(clienttest.MaxUploadBytes))}
	video, err := newTestClient(t, cluster.Endpoints, Options{}).Upload(t.Context(), source, UploadOptions{})
	if !errors.Is(err, ErrUnavailable) || len(cluster.ListIDs()) > 0 {
		t.Errorf("storedBytes=%d err=%v", video.SizeBytes, err)
	}
}
