package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

// causeTransport reports the cause of a cancellation, as that of net/http does.
type causeTransport handlerTransport

func (handle causeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, _ := handlerTransport(handle).RoundTrip(request)
	return response, context.Cause(request.Context())
}

func TestHungEndpointIsAvoidedUntilItResponds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHung atomic.Bool
		var servedCount atomic.Int64
		c := newTestClient(t, simulatedEndpoints, Options{Transport: causeTransport(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Host == simulatedEndpoints[0] && isHung.Load() {
				<-request.Context().Done()
			} else if request.URL.Host == simulatedEndpoints[0] && request.Method == http.MethodDelete {
				servedCount.Add(1)
			}
			_, _ = io.WriteString(writer, "{}")
		})})
		id, _ := videotest.GenerateVideo(1, 0, 1)
		measureDelay := func() (delay time.Duration) {
			for range 100 {
				startedAt := time.Now()
				if err := c.Delete(t.Context(), id.String()); err != nil {
					t.Fatal(err)
				}
				delay += time.Since(startedAt)
				time.Sleep(time.Second)
			}
			return delay
		}
		isHung.Store(true)
		if delay := measureDelay(); delay != defaultStallTimeout {
			t.Errorf("delay=%v expectedDelay=%v", delay, defaultStallTimeout)
		}
		isHung.Store(false)
		if delay := measureDelay(); delay != 0 || servedCount.Load() < 20 {
			t.Errorf("after the endpoint has resumed: delay=%v servedCount=%d", delay, servedCount.Load())
		}
	})
}

// newStreamClient returns a client whose first endpoint reads each upload and then calls fail. The others refuse it.
func newStreamClient(t *testing.T, fail http.HandlerFunc) (c *Client, failedUploadCount *atomic.Int64) {
	failedUploadCount = new(atomic.Int64)
	return newTestClient(t, simulatedEndpoints, Options{Transport: causeTransport(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Host != simulatedEndpoints[0] {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		if request.Method == http.MethodPost {
			failedUploadCount.Add(1)
			_, _ = io.Copy(io.Discard, request.Body)
		}
		fail(writer, request)
	})}), failedUploadCount
}

func uploadStreamOnce(t *testing.T, c *Client) {
	_, err := c.Upload(t.Context(), streamOnly{strings.NewReader("video")}, UploadOptions{})
	if !errors.Is(err, ErrTooLarge) && !errors.Is(err, ErrUnavailable) {
		t.Errorf("err=%v, expected ErrTooLarge or ErrUnavailable", err)
	}
}

func TestEndpointThatFailsAStreamIsAvoided(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"timeout": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"error":   func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, failedUploadCount := newStreamClient(t, fail)
			for range 20 {
				uploadStreamOnce(t, c)
			}
			if failedUploadCount.Load() != 1 {
				t.Errorf("fault=%s: failedUploadCount=%d, expected 1", name, failedUploadCount.Load())
			}
			time.Sleep(defaultStallTimeout) // The last health probe ends.
		})
	}
}

func TestUploadsAvoidASilentEndpointBeforeTheFirstTimesOut(t *testing.T) {
	for _, isHung := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, failedUploadCount := newStreamClient(t, func(_ http.ResponseWriter, request *http.Request) {
				if isHung || request.Method == http.MethodPost {
					<-request.Context().Done()
				}
			})
			var uploads sync.WaitGroup
			startRound := func() {
				for range simulatedEndpoints {
					uploads.Go(func() { uploadStreamOnce(t, c) })
				}
			}
			startRound()
			time.Sleep(1500 * time.Millisecond)
			const roundCount = 8
			for range roundCount {
				startRound()
				time.Sleep(time.Second)
			}
			uploads.Wait()
			// An endpoint that answers its health probes keeps its share.
			if count := failedUploadCount.Load(); isHung && count != 1 || !isHung && count < roundCount {
				t.Errorf("isHung=%t: the silent endpoint got uploadCount=%d", isHung, count)
			}
			time.Sleep(defaultStallTimeout) // The last health probe ends.
		})
	}
}
