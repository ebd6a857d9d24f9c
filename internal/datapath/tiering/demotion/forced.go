package demotion

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	maxForcedAttempts = 3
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
	id         videoid.ID
	pinVersion int64 // The highest of the callers.
	done       chan struct{}
	err        error // Valid once done is closed.
}

// forcedQueue merges concurrent calls of Demote into batches. A call on an idle queue starts at once.
type forcedQueue struct {
	runBatch func(ids []videoid.ID, pinVersions []int64) []error
	workers  sync.WaitGroup

	mutex        sync.Mutex
	pending      []*forcedRequest // Oldest first.
	pendingByID  map[videoid.ID]*forcedRequest
	pendingBytes int64
	workerCount  int
	isClosed     bool
}

func newForcedQueue(runBatch func([]videoid.ID, []int64) []error) *forcedQueue {
	return &forcedQueue{runBatch: runBatch, pendingByID: map[videoid.ID]*forcedRequest{}}
}

func (queue *forcedQueue) addRequest(id videoid.ID, pinVersion int64) (*forcedRequest, error) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if request := queue.pendingByID[id]; request != nil {
		request.pinVersion = max(request.pinVersion, pinVersion)
		return request, nil
	}
	if queue.isClosed {
		return nil, context.Canceled
	}
	if len(queue.pending) == maxQueuedForced {
		return nil, fmt.Errorf("%w: maxQueuedForced=%d", wire.ErrOverloaded, maxQueuedForced)
	}
	request := &forcedRequest{id: id, pinVersion: pinVersion, done: make(chan struct{})}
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
		ids, pinVersions := make([]videoid.ID, len(batch)), make([]int64, len(batch))
		for index, request := range batch {
			ids[index], pinVersions[index] = request.id, request.pinVersion
		}
		for index, err := range queue.runBatch(ids, pinVersions) {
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

// Demote makes a video cold now, whatever its heat, by the same steps as the policy's demotions.
// Once it has its version, the demotion continues if ctx ends, but ends no pin that is requested later.
func (demoter *Demoter) Demote(ctx context.Context, id videoid.ID) error {
	if demoter.Network.GetView().IsDemotionPaused {
		return ErrPaused
	}
	pinVersion := demoter.Heat.ReserveVersion(ctx, []videoid.ID{id})
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("demotion has not started: %w", err)
	}
	request, err := demoter.forced.addRequest(id, pinVersion)
	if err != nil {
		return fmt.Errorf("queue demotion: %w", err)
	}
	select {
	case <-request.done:
		return request.err
	case <-ctx.Done():
		return fmt.Errorf("demotion is still in progress: %w", ctx.Err())
	}
}

// demoteForced returns nil for each video that an inspection found cold after its demotion.
func (demoter *Demoter) demoteForced(ids []videoid.ID, pinVersions []int64) []error {
	videos := make([]*demotion, len(ids))
	for index, id := range ids {
		videos[index] = &demotion{id: id, pinVersion: pinVersions[index]}
	}
	for attemptCount, remaining := 0, videos; len(remaining) > 0; attemptCount++ {
		if remaining = demoter.selectRetries(remaining, attemptCount); len(remaining) > 0 {
			demoter.demoteBatch(demoter.ctx, remaining, true)
		}
	}
	errs := make([]error, len(videos))
	for index, video := range videos {
		demoter.recordFailure(video)
		errs[index] = video.err
	}
	return errs
}

// selectRetries returns the videos that need another attempt, and leaves the result in the others.
func (demoter *Demoter) selectRetries(videos []*demotion, attemptCount int) (retried []*demotion) {
	view := demoter.Network.GetView()
	if attemptCount > 0 {
		waitForBusyCandidates(demoter.ctx, view, videos)
	}
	isSufficient := func(index int, acknowledged, _ clustermap.SlotSet) bool {
		return view.AreReplicasDurable(videos[index].id.GetGroup(), acknowledged)
	}
	locationsByVideo := peer.InspectRecordsUntilSufficient(demoter.ctx, view, listIDs(videos),
		peer.SelectEach(view.GetCandidateSlots()), isSufficient, false, replicate.GetBulkOptions())
	for index, video := range videos {
		locations, isLastAttempt := locationsByVideo[index], attemptCount == maxForcedAttempts || demoter.ctx.Err() != nil
		// The inspection skips a stalled candidate, which may have a replica and is usually only busy.
		isCandidateBusy := attemptCount > 0 && !isLastAttempt && hasBusyCandidate(view, locations)
		if locations.Replicas &^= video.diskStalled; isLastAttempt {
			locations.Replicas &^= video.stalled
		}
		isCold := attemptCount > 0 && locations.CommitMarkers != 0 && locations.Replicas == 0 && !isCandidateBusy
		switch {
		case locations.IsDeleted:
			video.err = videoid.ErrDeleted
		case isCold && hasMajorityInEachRegion(view, video.resetSlots):
			video.err = nil
		case isCold && isLastAttempt:
			video.err = video.describeForcedFailure(ErrPinMayRemain)
		case isLastAttempt:
			video.err = video.describeForcedFailure(ErrReplicasRemain)
		default:
			*video = demotion{
				id: video.id, pinVersion: video.pinVersion, isCommitted: locations.CommitMarkers != 0,
				resetSlots: video.resetSlots, hasReleased: video.hasReleased,
			}
			retried = append(retried, video)
		}
	}
	return retried
}

// describeForcedFailure tells a refusal, which keeps every replica, from a release that is incomplete.
func (video *demotion) describeForcedFailure(defaultCause error) error {
	if video.hasReleased {
		return fmt.Errorf("%w: %w", ErrReleaseIncomplete, cmp.Or(video.err, defaultCause))
	}
	return fmt.Errorf("demotion is unsafe at present: %w", cmp.Or(video.err, defaultCause))
}

// hasMajorityInEachRegion reports whether slots has two of each region's three candidates. A pin is on two of them as well, so
// one of slots has then ended it, and tells the candidate that is absent.
func hasMajorityInEachRegion(view peer.View, slots clustermap.SlotSet) bool {
	for region := range clustermap.RegionCount {
		if (slots & view.GetRegionCandidates(region)).Count() <= clustermap.CandidateCount/2 {
			return false
		}
	}
	return true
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
			for slot := range view.GetCandidateSlots().All() {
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
