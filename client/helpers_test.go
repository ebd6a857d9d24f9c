package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

const chunkBytes = videoid.ChunkBytes

func generateContent(sizeBytes int) []byte {
	_, content := videotest.GenerateVideo(uint64(sizeBytes), 0, sizeBytes)
	return content
}

// newTestClient disables hedging unless options sets it, so that a loaded machine
// does not change the number of requests.
func newTestClient(t testing.TB, endpoints []string, options Options) *Client {
	t.Helper()
	options.Endpoints = endpoints
	if options.Token == "" {
		options.Token = clienttest.Token
	}
	if options.HedgeDelay == 0 {
		options.HedgeDelay = time.Hour
	}
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func isManifestRequest(request *http.Request) bool {
	return strings.HasSuffix(request.URL.Path, "/manifest")
}
func isVideoRequest(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, videosPath) && !isManifestRequest(request)
}

// injectFault applies fault to the first faultCount requests that match, and
// returns the count of all that match.
func injectFault(cluster *clienttest.Cluster, matches func(*http.Request) bool, faultCount int64, fault clienttest.Fault) *atomic.Int64 {
	requestCount := new(atomic.Int64)
	cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if matches(request) && requestCount.Add(1) <= faultCount {
			fault(writer, request, next)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	return requestCount
}

func abortConnection(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

func stallResponse(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, request.Body) // The server notices a disconnect only after the body.
	<-request.Context().Done()
}

func flipByte(offset int) clienttest.Fault {
	return clienttest.RewriteBody(func(body []byte) []byte {
		body[min(offset, len(body)-1)] ^= 1
		return body
	})
}

func truncateBody(sizeBytes int) clienttest.Fault {
	return clienttest.RewriteBody(func(body []byte) []byte { return body[:min(sizeBytes, len(body))] })
}

func respondWithStatus(status int) clienttest.Fault {
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { writer.WriteHeader(status) }
}

// handlerTransport answers without a socket, so it works on a simulated clock.
type handlerTransport http.HandlerFunc

func (handle handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	handle(recorder, request)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

// streamOnly hides the Seek method of a reader.
type streamOnly struct{ io.Reader }
