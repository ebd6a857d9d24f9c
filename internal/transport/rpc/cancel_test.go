package rpc

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCancelEndsTheCallAndItsWatchingHandler(t *testing.T) {
	started, ended := make(chan struct{}), make(chan struct{})
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{Handler: func(ctx context.Context, request Incoming) ([]byte, error) {
		ctx, stop := request.WatchCancel(ctx)
		defer stop()
		close(started)
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	}})
	responses := make(chan Response, 2)
	cancel := cluster.startTransport("client", Options{}).Send(Request{Peer: "server", Timeout: testTimeout}, func(response Response) { responses <- response })
	<-started
	cancel()
	cancel()
	<-ended
	if err := (<-responses).Err; !errors.Is(err, context.Canceled) || len(responses) != 0 {
		t.Errorf("err=%v extraResponseCount=%d, expected one context.Canceled", err, len(responses))
	}
}

func TestCancelDropsTheUnsentPartOfAResponse(t *testing.T) {
	const responseBytes = 128 << 20
	cluster := newTestCluster(t)
	server := cluster.startTransport("server", Options{Handler: func(_ context.Context, request Incoming) ([]byte, error) {
		return make([]byte, responseBytes>>request.Method), nil
	}})
	cluster.insertLink("server", time.Millisecond)
	client := cluster.startTransport("client", Options{})
	cluster.routes.Store("client", Route{Address: cluster.getAddress("client"), IsCrossRegion: true})
	cancel := client.Send(Request{Peer: "server", Timeout: testTimeout}, func(Response) {})
	testsupport.WaitUntil(t, testTimeout, "the response starts", func() bool { return readMetric(t, server.metrics.crossRegionBytes) > 1<<20 })
	cancel()
	// The canceled response would get half of the connection for as long as this one takes.
	testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Method: 2, Timeout: testTimeout}).Err)
	if sentBytes := readMetric(t, server.metrics.crossRegionBytes); sentBytes > responseBytes*7/16 {
		t.Errorf("sentBytes=%.0f, expected little more than the second response of %d", sentBytes, responseBytes/4)
	}
}

func TestTransferTimeDoesNotCountTowardTimeout(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	cluster.insertLink("server", 20*time.Millisecond) // At most 64 KiB per delay, so each direction takes 2.5 s.
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Timeout: 2 * time.Second, Body: make([]byte, 8<<20)}).Err)
}

// startBlockingServer has a handler that blocks for method 1, and reports when it starts and when it is canceled.
func startBlockingServer(cluster *testCluster) (started, canceled <-chan struct{}) {
	starts, cancellations := make(chan struct{}, 1), make(chan struct{}, 1)
	cluster.startTransport("server", Options{Handler: func(ctx context.Context, request Incoming) ([]byte, error) {
		if request.Method != 1 {
			return make([]byte, 280_000), nil
		}
		ctx, stop := request.WatchCancel(ctx)
		defer stop()
		starts <- struct{}{}
		<-ctx.Done()
		cancellations <- struct{}{}
		return nil, ctx.Err()
	}})
	return starts, cancellations
}

func receiveWithinTimeout[Value any](t *testing.T, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no value within testTimeout=%v", testTimeout)
	}
	return value
}

func TestTimeoutCancelsABlockedHandler(t *testing.T) {
	for name, transferCount := range map[string]int{"idle connection": 0, "busy connection": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t)
			_, canceled := startBlockingServer(cluster)
			cluster.insertLink("server", 10*time.Millisecond)
			client := cluster.startTransport("client", Options{})
			testsupport.RequireSuccess(t, callServer(client, nil).Err)
			var repeatTransfer func(Response)
			repeatTransfer = func(response Response) {
				if response.Err == nil {
					client.Send(Request{Peer: "server", Timeout: testTimeout}, repeatTransfer)
				}
			}
			for range transferCount {
				repeatTransfer(Response{})
			}
			responses := sendAsynchronously(client, Request{Peer: "server", Method: 1, Timeout: 500 * time.Millisecond})
			if err := receiveWithinTimeout(t, responses).Err; !errors.Is(err, ErrTimeout) {
				t.Errorf("err=%v, expected ErrTimeout", err)
			}
			receiveWithinTimeout(t, canceled)
		})
	}
}

func TestClosedConnectionCancelsItsHandlers(t *testing.T) {
	cluster := newTestCluster(t)
	started, canceled := startBlockingServer(cluster)
	client := cluster.startTransport("client", Options{})
	sendAsynchronously(client, Request{Peer: "server", Method: 1, Timeout: time.Hour})
	receiveWithinTimeout(t, started)
	testsupport.RequireSuccess(t, client.Close())
	receiveWithinTimeout(t, canceled)
}

func TestCancellationBeforeWatchCancelIsKept(t *testing.T) {
	var cancellation Cancellation
	cancellation.Cancel()
	ctx, stop := cancellation.WatchCancel(t.Context())
	defer stop()
	if ctx.Err() == nil {
		t.Error("the context is active")
	}
}
