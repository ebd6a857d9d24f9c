package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// timedNodes is three nodes on a simulated clock that serve one video, and send interim responses.
type timedNodes struct {
	client *Client
	id     string
	// getDelays returns how long a node is stalled before it takes a request, and how long a read then waits for other nodes.
	getDelays                          func(request *http.Request) (stall, rebuild time.Duration)
	readCount, hedgeCount, healthCount atomic.Int64
}

// startTimedNodes returns a client that has made one cold read and some hot ones, on nodes that answer in 1 ms.
func startTimedNodes(t *testing.T) *timedNodes {
	id, content := videotest.GenerateVideo(1, 0, 10)
	nodes := &timedNodes{id: id.String()}
	var err error
	nodes.client, err = New(Options{Endpoints: simulatedEndpoints, Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		stall, rebuild := nodes.getDelays(request)
		if request.Header.Get(httputil.HedgedReadField) != "" {
			nodes.hedgeCount.Add(1)
		} else if isVideoRequest(request) {
			nodes.readCount.Add(1)
		} else if request.URL.Path == healthPath {
			nodes.healthCount.Add(1)
		}
		if !wait.Sleep(ctx, time.Millisecond+stall) || !isVideoRequest(request) {
			_, _ = io.WriteString(writer, "{}")
			return
		}
		sendInterim(ctx, httputil.ParseInterimDelay([]byte(request.Header.Get(httputil.InterimField))), rebuild)
		_, _ = writer.Write(content)
	})})
	if err != nil {
		t.Fatal(err)
	}
	for _, rebuild := range []time.Duration{100 * time.Millisecond, 0, 0, 0} {
		nodes.getDelays = func(*http.Request) (_, _ time.Duration) { return 0, rebuild }
		nodes.measureRead(t)
	}
	nodes.readCount.Store(0)
	return nodes
}

// sendInterim returns after rebuild.
func sendInterim(ctx context.Context, delay, rebuild time.Duration) {
	if delay > 0 && delay < rebuild && wait.Sleep(ctx, delay) {
		_ = httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil)
		rebuild -= delay
	}
	wait.Sleep(ctx, rebuild)
}

func (nodes *timedNodes) measureRead(t *testing.T) time.Duration {
	startTime := time.Now()
	if _, err := nodes.client.Download(t.Context(), nodes.id, io.Discard); err != nil {
		t.Error(err)
	}
	return time.Since(startTime)
}

func TestRebuildingNodeIsNeitherHedgedNorProbed(t *testing.T) {
	for rebuild, expectedHedgeCount := range map[time.Duration]int64{150 * time.Millisecond: 0, 2 * latency.SlowResponseDelay: 20} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startTimedNodes(t)
			nodes.getDelays = func(*http.Request) (_, _ time.Duration) { return 0, rebuild }
			for range 20 {
				nodes.measureRead(t)
			}
			if nodes.hedgeCount.Load() != expectedHedgeCount || nodes.healthCount.Load() != 0 {
				t.Errorf("rebuild=%s hedgeCount=%d expectedHedgeCount=%d healthCount=%d",
					rebuild, nodes.hedgeCount.Load(), expectedHedgeCount, nodes.healthCount.Load())
			}
		})
	}
}

func TestSlowNodeIsAvoidedUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startTimedNodes(t)
		var stall, slowNodeReadCount atomic.Int64
		nodes.getDelays = func(request *http.Request) (_, _ time.Duration) {
			if request.URL.Host != simulatedEndpoints[0] {
				return 0, 0
			} else if isVideoRequest(request) {
				slowNodeReadCount.Add(1)
			}
			return time.Duration(stall.Load()), 0
		}
		const readCount = 1000
		readForTenSeconds := func() (maxDuration time.Duration) {
			slowNodeReadCount.Store(0)
			for range readCount {
				maxDuration = max(maxDuration, nodes.measureRead(t))
				time.Sleep(9 * time.Millisecond)
			}
			return maxDuration
		}
		stall.Store(int64(40 * time.Millisecond))
		maxDuration := readForTenSeconds()
		if count := slowNodeReadCount.Load(); maxDuration > 15*time.Millisecond || count > readCount/25 || nodes.hedgeCount.Load() != count {
			t.Errorf("maxDuration=%s slowNodeReadCount=%d hedgeCount=%d", maxDuration, count, nodes.hedgeCount.Load())
		}
		stall.Store(0)
		readForTenSeconds() // The last lost race counts for this long.
		if readForTenSeconds(); slowNodeReadCount.Load() < readCount/5 {
			t.Errorf("after the recovery: slowNodeReadCount=%d of readCount=%d", slowNodeReadCount.Load(), readCount)
		}
	})
}

// The client is new, as that of each command is.
func TestViewCountsOnceIfItsFirstEndpointNeverAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, content := videotest.GenerateVideo(1, 0, 10)
		var hasFirstRead, isCounted atomic.Bool
		c := newTestClient(t, simulatedEndpoints, Options{HedgeDelay: time.Second, Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			if !isVideoRequest(request) {
				writer.WriteHeader(http.StatusNotFound)
			} else if !hasFirstRead.Swap(true) {
				<-request.Context().Done()
			} else {
				isCounted.Store(request.Header.Get(httputil.HedgedReadField) == "")
				_, _ = writer.Write(content)
			}
		})})
		if _, err := c.Download(t.Context(), id.String(), io.Discard); err != nil || !isCounted.Load() {
			t.Errorf("isCounted=%t err=%v", isCounted.Load(), err)
		}
	})
}

func TestRetryAfterARefusalAsksForNoInterimResponse(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	c := newTestClient(t, simulatedEndpoints, Options{MaxAttempts: 2, Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		if !isVideoRequest(request) {
			writer.WriteHeader(http.StatusNotFound)
		} else if request.Header.Get(httputil.InterimField) != "" {
			httputil.WriteProblem(writer, http.StatusServiceUnavailable, "the region is isolated")
		}
	})})
	if _, err := c.Stat(t.Context(), id.String()); err != nil {
		t.Error(err)
	}
}

// Every response is late by the same time, as it is for a client whose own link or cores stall.
func TestClientDoesNotHedgeItsOwnStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, stallEnd := startTimedNodes(t), time.Now().Add(150*time.Millisecond+time.Nanosecond) // No timer is due at that instant.
		nodes.getDelays = func(*http.Request) (_, _ time.Duration) { return max(time.Until(stallEnd), 0), 0 }
		var reads sync.WaitGroup
		for range 200 {
			reads.Go(func() { nodes.measureRead(t) })
			time.Sleep(time.Millisecond)
		}
		if reads.Wait(); nodes.hedgeCount.Load() != 0 {
			t.Errorf("hedgeCount=%d", nodes.hedgeCount.Load())
		}
	})
}
