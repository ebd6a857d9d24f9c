package client

import (
	"context"
	"io"
	"net/http"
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
