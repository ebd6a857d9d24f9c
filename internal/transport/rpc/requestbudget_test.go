package rpc

import (
	"context"
	"errors"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestRequestBeyondBudgetIsRefusedUntilHandlerReturns(t *testing.T) {
	cluster, started, written := newTestCluster(t), make(chan struct{}, 3), make(chan struct{})
	server := cluster.startTransport("server", Options{Handler: func(ctx context.Context, request Incoming) ([]byte, error) {
		if len(request.Body) > 0 {
			started <- struct{}{}
			select {
			case <-written:
			case <-ctx.Done():
			}
		}
		return nil, nil
	}})
	client := cluster.startTransport("client", Options{})
	large := Request{Peer: "server", Timeout: testTimeout, Body: make([]byte, maxUnbudgetedBytes+1)}
	testsupport.RequireSuccess(t, server.requestBudget.Acquire(t.Context(), requestBudgetBytes-int64(len(large.Body))))
	first := sendAsynchronously(client, large)
	select {
	case <-started:
	case response := <-first:
		t.Fatalf("the first call ended before its handler: err=%v", response.Err)
	}
	if err := Call(t.Context(), client, large).Err; !errors.Is(err, ErrQueueFull) {
		t.Errorf("err=%v, expected ErrQueueFull", err)
	}
	testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Timeout: testTimeout}).Err)
	close(written)
	testsupport.RequireSuccess(t, (<-first).Err)
	testsupport.RequireSuccess(t, Call(t.Context(), client, large).Err)
}

// A client of release 0.3.0 sends all of a refused request, as with callID=2.
func TestDecoderDiscardsRefusedRequestsAndReleasesIncompleteOnes(t *testing.T) {
	const messageBytes = 2 * maxPayloadBytes
	budget, admittedCount := semaphore.NewWeighted(messageBytes), 0
	input := &decoder{bodies: &buffer.Pool{}, admitRequest: func(request *message) bool {
		if budget.TryAcquire(messageBytes) {
			request.budget = budget
			admittedCount++
		}
		return request.budget != nil
	}}
	newFrame := func(kind frameType, callID uint64) header {
		return header{frameType: kind, callID: callID, payloadBytes: maxPayloadBytes, messageBytes: messageBytes}
	}
	stream := encodeFrames(newFrame(frameRequest, 1), newFrame(frameRequest, 2), newFrame(frameRequest, 3), newFrame(frameContinuation, 2),
		header{frameType: frameAbort, callID: 3}, header{frameType: frameAbort, callID: 1}, newFrame(frameRequest, 4))
	messages, err := decodeStream(input, stream, 1000)
	input.releaseBudgets()
	if isReleased := budget.TryAcquire(messageBytes); err != nil || len(messages) != 0 || admittedCount != 2 || !isReleased {
		t.Errorf("messageCount=%d admittedCount=%d isReleased=%t err=%v", len(messages), admittedCount, isReleased, err)
	}
}
