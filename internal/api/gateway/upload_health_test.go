package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// fullLinkBackend reads an upload, and then waits until its context ends.
type fullLinkBackend struct{ Backend }

func (fullLinkBackend) Upload(ctx context.Context, body io.Reader, _ videoid.MediaType) (videoid.ID, error) {
	_, _ = io.Copy(io.Discard, body)
	<-ctx.Done()
	return videoid.ID{}, ctx.Err()
}

func TestUploadIsConfirmedOnlyWhileItWaitsForTheCluster(t *testing.T) {
	server := NewServer(Options{Backend: fullLinkBackend{}, IsUploadToken: func(string) bool { return true }, Registerer: prometheus.NewRegistry()})
	synctest.Test(t, func(t *testing.T) {
		ctx, endUpload := context.WithCancel(t.Context())
		sendRequest := func(method, path, attemptKey string, body io.Reader) (status int) {
			request, recorder := httptest.NewRequestWithContext(ctx, method, path, body), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer token"}, httputil.UploadAttemptField: {attemptKey}}
			server.routeRequest(recorder, request)
			return recorder.Code
		}
		expectHealth := func(phase, attemptKey string, expectedStatus int) {
			synctest.Wait()
			if status := sendRequest(http.MethodGet, httputil.UploadHealthPath, attemptKey, nil); status != expectedStatus {
				t.Errorf("phase=%q attemptKey=%q status=%d expectedStatus=%d", phase, attemptKey, status, expectedStatus)
			}
		}
		body, bodyWriter := io.Pipe()
		go sendRequest(http.MethodPost, videosPath, "key", body)
		_, _ = io.WriteString(bodyWriter, "video")
		expectHealth("waiting for the client", "key", http.StatusNotFound)
		_ = bodyWriter.Close()
		expectHealth("waiting for the cluster", "key", http.StatusNoContent)
		expectHealth("waiting for the cluster", "other", http.StatusNotFound)
		endUpload()
		expectHealth("ended", "key", http.StatusNotFound)
	})
}
