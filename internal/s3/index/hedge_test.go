package index

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

func TestHedgeOvertakesHungCallAndDiscardsItsVideo(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		durations := []time.Duration{time.Hour, 5 * time.Second, 0}
		var callCount atomic.Int32
		call := func(ctx context.Context) (string, error) {
			callIndex := callCount.Add(1) - 1
			wait.Sleep(ctx, durations[callIndex])
			return fmt.Sprint(callIndex), ctx.Err()
		}
		discardedIDs := make(chan string, len(durations))
		ctx, cancel := context.WithCancel(t.Context())
		startedAt := time.Now()
		videoID, err := runHedged(ctx, hedgeDelay, call, func(_ context.Context, id string) { discardedIDs <- id })
		cancel()
		requireSuccess(t, err)
		requireEqual(t, "videoID", videoID, "2")
		requireEqual(t, "duration", time.Since(startedAt), 2*hedgeDelay)
		time.Sleep(abandonedCallTimeout + time.Second) // The bubble fails if the first call outlives this.
		requireEqual(t, "discardedCount", len(discardedIDs), 1)
		requireEqual(t, "discardedID", <-discardedIDs, "1")
	})
}

// hungTransport never answers on the first hungCount hosts that receive a request for a video.
type hungTransport struct {
	hungCount int
	mutex     sync.Mutex
	hungHosts []string
}

func (h *hungTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	h.mutex.Lock()
	isHung := slices.Contains(h.hungHosts, request.URL.Host)
	if !isHung && len(h.hungHosts) < h.hungCount && strings.HasPrefix(request.URL.Path, "/v1/videos/") {
		h.hungHosts = append(h.hungHosts, request.URL.Host)
		isHung = true
	}
	h.mutex.Unlock()
	if isHung {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	time.Sleep(time.Millisecond)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: request}, nil
}

func TestStoreBypassesSeveralHungNodes(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	var endpoints []string
	for nodeIndex := range 5 {
		endpoints = append(endpoints, fmt.Sprintf("http://node-%d.invalid", nodeIndex))
	}
	for name, sendRequest := range map[string]func(ClientStore, context.Context, string) error{
		"Stat": ClientStore.Stat, "Delete": ClientStore.Delete, "ConfirmNotDeleted": ClientStore.ConfirmNotDeleted,
	} {
		runInBubble(t, func(t *testing.T) {
			cluster, err := client.New(client.Options{Endpoints: endpoints, Token: "token", Transport: &hungTransport{hungCount: 4}})
			requireSuccess(t, err)
			startedAt := time.Now()
			err = sendRequest(ClientStore{cluster}, t.Context(), id.String())
			if duration := time.Since(startedAt); err != nil || duration > requestLifetime/2 {
				t.Errorf("method=%s duration=%s err=%v", name, duration, err)
			}
			time.Sleep(abandonedCallTimeout + time.Minute) // The abandoned calls end.
		})
	}
}
