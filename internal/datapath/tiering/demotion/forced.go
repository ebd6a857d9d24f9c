package demotion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	maxForcedAttempts = 3
	// maxOutdatedAttempts applies instead while the slot list changes during each attempt.
	maxOutdatedAttempts = 2 * maxForcedAttempts
	// stalledDuration is the stall from which a holder counts as absent, like one that is down: a video is
	// cold without it, and it releases its own replica once it recovers.
	stalledDuration = 2 * peer.LagTimeout
	maxQueuedForced = 16 * replicate.MaxBatchCount
	// A further batch starts beside a running one only for this many videos or bytes. Until then they
	// wait for it to end, because a batch costs the same messages and fsyncs however few videos it has.
	minConcurrentBatchCount = replicate.MaxBatchCount / 2
	minConcurrentBatchBytes = 2 << 20
)

// forcedRequest is shared by the callers that ask for one video before its batch starts.
type forcedRequest struct {
	id      videoid.ID
	callers []context.Context
	done    chan struct{}
	err     error // Valid once done is closed.
}

// checkCallers returns an error once the context of every caller has ended.
func (request *forcedRequest) checkCallers() (err error) {
	for _, caller := range request.callers {
		err = caller.Err()
		if err == nil {
			break
		}
	}
	return err
}

// forcedQueue merges concurrent calls of Demote or Release into batches. A call on an idle queue starts at once.
type forcedQueue struct {
	runBatch func([]*forcedRequest) []error
	workers  sync.WaitGroup

	mutex        sync.Mutex
	pending      []*forcedRequest // Oldest first.
	pendingByID  map[videoid.ID]*forcedRequest
	pendingBytes int64
	workerCount  int
	isClosed     bool
}

func newForcedQueue(runBatch func([]*forcedRequest) []error) *forcedQueue {
	return &forcedQueue{runBatch: runBatch, pendingByID: map[videoid.ID]*forcedRequest{}}
}

func (queue *forcedQueue) addRequest(ctx context.Context, id videoid.ID) (*forcedRequest, error) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if request := queue.pendingByID[id]; request != nil {
		request.callers = append(request.callers, ctx)
		return request, nil
	}
	if queue.isClosed {
		return nil, context.Canceled
	}
	if len(queue.pending) == maxQueuedForced {
		return nil, fmt.Errorf("%w: maxQueuedForced=%d", wire.ErrOverloaded, maxQueuedForced)
	}
	request := &forcedRequest{id: id, callers: []context.Context{ctx}, done: make(chan struct{})}
	queue.pending, queue.pendingByID[id] = append(queue.pending, request), request
	queue.pendingBytes += id.GetSizeBytes()
	if queue.workerCount < maxConcurrentBatches {
		if batch := queue.startBatchLocked(); len(batch) > 0 {
			queue.workers.Go(func() { queue.runWorker(batch) })
		}
	}
	return request, nil
}

// startBatchLocked removes the next batch from the queue, if it is due, and counts its worker.
func (queue *forcedQueue) startBatchLocked() (batch []*forcedRequest) {
	isLarge := len(queue.pending) >= minConcurrentBatchCount || queue.pendingBytes >= minConcurrentBatchBytes
	if len(queue.pending) == 0 || queue.workerCount > 0 && !isLarge {
		return nil
	}
	batch, queue.pending = replicate.CutBatch(queue.pending, func(request *forcedRequest) videoid.ID { return request.id })
	for _, request := range batch {
		delete(queue.pendingByID, request.id)
		queue.pendingBytes -= request.id.GetSizeBytes()
	}
	queue.workerCount++
	return batch
}

func (queue *forcedQueue) runWorker(batch []*forcedRequest) {
	for len(batch) > 0 {
		for index, err := range queue.runBatch(batch) {
			batch[index].err = err
			close(batch[index].done)
		}
		queue.mutex.Lock()
		queue.workerCount--
		batch = queue.startBatchLocked()
		queue.mutex.Unlock()
	}
}

// closeAndWait refuses further requests, and returns once the accepted ones have ended.
func (queue *forcedQueue) closeAndWait() {
	queue.mutex.Lock()
	queue.isClosed = true
	queue.mutex.Unlock()
	queue.workers.Wait()
}

// awaitResult queues a video, and returns the error of its batch.
func (queue *forcedQueue) awaitResult(ctx context.Context, id videoid.ID) error {
	request, err := queue.addRequest(ctx, id)
	if err != nil {
		return fmt.Errorf("queue demotion: %w", err)
	}
	select {
	case <-request.done:
		return request.err
	case <-ctx.Done():
		return fmt.Errorf("demotion may still be in progress: %w", ctx.Err())
	}
}

// Demote makes a video cold now, by the same steps as the policy's demotions. It ends the video's pins, and resets its
// heat. Once it has its version, the demotion continues if ctx ends, but ends no pin that is requested later.
func (demoter *Demoter) Demote(ctx context.Context, id videoid.ID) error {
	if err := demoter.checkNotPaused(); err != nil {
		return err
	}
	return demoter.forced.awaitResult(ctx, id)
}

// Release is Demote for bulk loads, of which a pin table could not hold the records. It changes neither pins nor heat,
// and returns ErrPinned for a video that is pinned. A holder that is absent leaves its replica to the policy.
func (demoter *Demoter) Release(ctx context.Context, id videoid.ID) error {
	if err := demoter.checkNotPaused(); err != nil {
		return err
	}
	return demoter.unpinned.awaitResult(ctx, id)
}

func (demoter *Demoter) checkNotPaused() error {
	if demoter.Network.GetView().IsDemotionPaused {
		return ErrPaused
	}
	return nil
}

// demoteForced writes the records of a batch while it encodes and commits the stripes. Only the release waits for them.
func (demoter *Demoter) demoteForced(batch []*forcedRequest) []error {
	videos := newDemotions(batch)
	var outcomes []pinstore.Outcome
	var write sync.WaitGroup
	request := pinstore.Request{
		IDs: listIDs(videos), Regions: []int{0, 1, 2},
		CheckVideo: func(index int) error { return demoter.checkRequest(batch[index]) },
	}
	write.Go(func() { outcomes = demoter.Pins.WriteRequest(demoter.ctx, request) })
	for index, video := range videos {
		video.awaitRecord = func() pinstore.Outcome {
			write.Wait()
			return outcomes[index]
		}
	}
	errs := demoter.demoteUntilCold(videos)
	write.Wait()
	demoter.repeatWritesAfterRelease(request.IDs, outcomes, errs)
	return errs
}

// repeatWritesAfterRelease saves the records for which only the release has freed space. It sets the element of errs of
// each cold video whose record is still not durable, because a restart could restore its pin.
func (demoter *Demoter) repeatWritesAfterRelease(ids []videoid.ID, outcomes []pinstore.Outcome, errs []error) {
	var indexes []int
	var unsavedIDs []videoid.ID
	var unsavedOutcomes []pinstore.Outcome
	for index, outcome := range outcomes {
		if errs[index] == nil && outcome.Err != nil {
			indexes = append(indexes, index)
			unsavedIDs = append(unsavedIDs, ids[index])
			unsavedOutcomes = append(unsavedOutcomes, outcome)
		}
	}
	for position, err := range demoter.Pins.RepeatWrites(demoter.ctx, unsavedIDs, unsavedOutcomes) {
		if err != nil {
			errs[indexes[position]] = fmt.Errorf("%w: %w", ErrReleaseIncomplete, err)
		}
	}
}

// checkRequest keeps a demotion from ending a pin if it has no caller, or is certain to keep the replicas.
func (demoter *Demoter) checkRequest(request *forcedRequest) error {
	view, group := demoter.Network.GetView(), request.id.GetGroup()
	// A node that is only unresponsive may answer again before the last attempt.
	if view.HasGroup(group) && view.IsStripeDurable(group, view.SelectSlots(group, view.GetAllSlots(group), health.Unresponsive, view.GetAllSlots(group).Count())) {
		return request.checkCallers()
	}
	return describeUnreachableHolders(view, group)
}

func (demoter *Demoter) demoteUnpinned(batch []*forcedRequest) []error {
	return demoter.demoteUntilCold(newDemotions(batch))
}

func newDemotions(batch []*forcedRequest) []*demotion {
	videos := make([]*demotion, len(batch))
	for index, request := range batch {
		videos[index] = &demotion{id: request.id}
	}
	return videos
}

// demoteUntilCold returns nil for each video that an inspection found cold after its demotion.
func (demoter *Demoter) demoteUntilCold(videos []*demotion) []error {
	remaining := demoter.selectRetries(videos, 0)
	for attemptCount := 1; len(remaining) > 0; attemptCount++ {
		demoter.demoteBatch(demoter.ctx, remaining, true)
		remaining = demoter.selectRetries(remaining, attemptCount)
	}
	errs := make([]error, len(videos))
	for index, video := range videos {
		demoter.recordFailure(video)
		errs[index] = video.err
	}
	return errs
}

// awaitRecordError returns nil once the demotion's record is durable, if it needs none, or if the release must first
// free the space for it.
func (video *demotion) awaitRecordError() error {
	if video.awaitRecord == nil || video.awaitRecord().NeedsSpace() {
		return nil
	}
	return video.awaitRecord().Err
}

// selectRetries returns the videos that need another attempt, and leaves the result in the others.
func (demoter *Demoter) selectRetries(videos []*demotion, attemptCount int) (retried []*demotion) {
	view := demoter.Network.GetView()
	if attemptCount > 0 {
		waitForBusyCandidates(demoter.ctx, view, videos)
	}
	inspections := inspectReplicas(demoter.ctx, view, videos)
	for index, video := range videos {
		locations, attemptLimit := inspections[index].RecordLocations, maxForcedAttempts
		if inspections[index].isOutdated {
			attemptLimit = maxOutdatedAttempts
		}
		isLastAttempt := attemptCount >= attemptLimit || demoter.ctx.Err() != nil
		// The inspection skips a stalled candidate, which may have a replica and is usually only busy.
		isCandidateBusy := attemptCount > 0 && !isLastAttempt && (hasBusyCandidate(view, locations) || video.hasSkippedBusyCandidate(view))
		if locations.Replicas &^= video.unwritable; isLastAttempt {
			locations.Replicas &^= video.stalled
		}
		// Without a verified stripe, as with a region down, unreachable holders may have replicas.
		isCold := video.hasReleased && locations.CommitMarkers != 0 && locations.Replicas == 0 && !isCandidateBusy &&
			!inspections[index].mayOmitReplica
		switch {
		case locations.IsDeleted:
			video.err = videoid.ErrDeleted
		case errors.Is(video.err, ErrPinned):
		case attemptCount > 0 && video.awaitRecordError() != nil:
			video.err = fmt.Errorf("demotion is unsafe at present: %w", video.awaitRecordError())
		case isCold:
			video.err = nil
		case isLastAttempt:
			video.err = video.describeForcedFailure()
		default:
			*video = demotion{
				id: video.id, awaitRecord: video.awaitRecord, isCommitted: locations.CommitMarkers != 0, hasReleased: video.hasReleased,
			}
			retried = append(retried, video)
		}
	}
	return retried
}

// describeForcedFailure tells a refusal, which keeps every replica, from a release that is incomplete.
func (video *demotion) describeForcedFailure() error {
	cause := cmp.Or(video.err, ErrReplicasRemain)
	switch {
	case video.hasReleased:
		return fmt.Errorf("%w: %w", ErrReleaseIncomplete, cause)
	case video.awaitRecord != nil:
		return fmt.Errorf("demotion is unsafe at present, so the replicas stay until it is safe, but any pin has ended: %w", cause)
	}
	return fmt.Errorf("demotion is unsafe at present: %w", cause)
}

// isBusy reports whether node has been stalled, but for less than stalledDuration.
func isBusy(view peer.View, node clustermap.NodeIndex) bool {
	return view.IsStalled(node) && view.GetStallDuration(node) < stalledDuration
}

// waitForBusyCandidates returns once no candidate of videos is busy.
func waitForBusyCandidates(ctx context.Context, view peer.View, videos []*demotion) {
	const pollInterval = stalledDuration / 32
	ctx, cancel := context.WithTimeout(ctx, stalledDuration)
	defer cancel()
	for _, video := range videos {
		if group := video.id.GetGroup(); view.HasGroup(group) {
			for slot := range view.GetCandidateSlots(group).All() {
				for isBusy(view, view.GetNode(group, slot)) && wait.Sleep(ctx, pollInterval) {
				}
			}
		}
	}
}

// hasBusyCandidate reports whether locations lacks the answer of a candidate that is busy, or has recovered since.
func hasBusyCandidate(view peer.View, locations peer.RecordLocations) bool {
	for node, status := range locations.Failures {
		if status == wire.StatusStalled && view.GetStallDuration(node) < stalledDuration {
			return true
		}
	}
	return false
}

// hasSkippedBusyCandidate is hasBusyCandidate for the last commit and release. Such a candidate may still be writing its replica.
func (video *demotion) hasSkippedBusyCandidate(view peer.View) bool {
	group := video.id.GetGroup()
	for slot := range (video.stalled & view.GetCandidateSlots(group)).All() {
		if view.GetStallDuration(view.GetNode(group, slot)) < stalledDuration {
			return true
		}
	}
	return false
}
