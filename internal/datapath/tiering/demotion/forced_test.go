package demotion

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func issueIDs(count int, sizeBytes int64) []videoid.ID {
	signer, ids := videoid.NewSigner(make([]byte, 32)), make([]videoid.ID, count)
	for index := range ids {
		ids[index] = signer.Issue(videoid.Fields{Group: uint32(index), SizeBytes: sizeBytes})
	}
	return ids
}

func TestForcedRequestsShareOneBatchAndKeepTheirOwnErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ids, resume := issueIDs(3, 1000), make(chan struct{})
		var batches [][]videoid.ID
		queue := newForcedQueue(func(requests []*forcedRequest) []error {
			<-resume
			batch := listIDs(newDemotions(requests))
			batches = append(batches, batch)
			errs := make([]error, len(batch))
			if index := slices.Index(batch, ids[2]); index >= 0 {
				errs[index] = videoid.ErrDeleted
			}
			return errs
		})
		// A request for a video whose batch has started gets a new demotion: it may have been promoted since.
		var requests []*forcedRequest
		for _, index := range []int{0, 1, 2, 1, 0} {
			request, err := queue.addRequest(t.Context(), ids[index])
			if err != nil {
				t.Fatal(err)
			}
			requests = append(requests, request)
		}
		close(resume)
		queue.closeAndWait()
		if expected := [][]videoid.ID{{ids[0]}, {ids[1], ids[2], ids[0]}}; !slices.EqualFunc(batches, expected, slices.Equal) {
			t.Errorf("batches=%v expected=%v", batches, expected)
		}
		for position, request := range requests {
			<-request.done
			if (request.err != nil) != (position == 2) {
				t.Errorf("position=%d err=%v", position, request.err)
			}
		}
		if _, err := queue.addRequest(t.Context(), ids[0]); err == nil {
			t.Error("a closed queue accepted a request")
		}
	})
}

func TestForcedQueueBoundsItsBatchesAndItsLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := make(chan struct{})
		queue := newForcedQueue(func(batch []*forcedRequest) []error {
			<-resume
			return make([]error, len(batch))
		})
		const expectedCount = maxConcurrentBatches + maxQueuedForced
		for index, id := range issueIDs(expectedCount+1, replicate.MaxBatchBytes) {
			if _, err := queue.addRequest(t.Context(), id); errors.Is(err, wire.ErrOverloaded) != (index == expectedCount) {
				t.Fatalf("index=%d err=%v", index, err)
			}
		}
		close(resume)
		queue.closeAndWait()
		if len(queue.pendingByID) != 0 || queue.pendingBytes != 0 {
			t.Errorf("pendingCount=%d pendingBytes=%d after all batches", len(queue.pendingByID), queue.pendingBytes)
		}
	})
}
