package upload

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxUploadChunks bounds the chunks of one upload that lack a quorum: 16 MiB per cross-region round trip.
	maxUploadChunks = 64
	// renewalInterval lets a staged upload outlast several lost renewals.
	renewalInterval = localstore.UploadLeaseDuration / 5
)

var errTargetDropped = errors.New("an upload continues without one target")

// transfer is one upload to one group, at its gateway. The request's goroutine starts the chunks. Their replies
// and one timer do the rest, through updateState.
type transfer struct {
	uploader *Uploader
	destination
	source   *chunkSource
	key      localstore.UploadKey
	inFlight *semaphore.Weighted // One unit per chunk that lacks a quorum.
	calls    callSet             // The appends.

	// Only the request's goroutine uses these.
	mustStage   bool // Even a body of less than a chunk is staged before it is sealed.
	isCommitted bool // An import stores a committed video again, because its stripe is not durable.
	draw        restartDrawer
	drawnAt     time.Time
	successor   destination
	predecessor *transfer
	readAhead   []chunk // The next chunks from the predecessors. Each holds one unit of the replay budget.

	mutex sync.Mutex
	// active holds the targets that have failed no step, and have neither sealed nor been canceled.
	active clustermap.SlotSet
	// skipped holds the active targets that no chunk waits for. They are dropped if they still lack one when the next starts.
	skipped       clustermap.SlotSet
	failures      peer.Failures
	appends       []*chunkProgress   // The chunks that an active target lacks.
	hasFirstChunk clustermap.SlotSet // The targets that have acknowledged chunk 0.
	// sentChunkCount counts the chunks that were sent to at least one target.
	sentChunkCount int
	// seal is sent to each slot of unsealed once that has every chunk.
	seal     *step
	unsealed clustermap.SlotSet
	// fullAtSeal holds the targets that keep every chunk, because their disks were full and source cannot repeat the body.
	fullAtSeal clustermap.SlotSet
	// A transfer can be suspended while isStreaming. Its holders then have every chunk that keptChunks lacks.
	isStreaming bool
	holders     clustermap.SlotSet
	keptChunks  map[int]chunk
}

type chunkProgress struct {
	stepProgress
	index     int
	sent      chunk
	hasQuorum bool
}

func (uploader *Uploader) newTransfer(drawn destination, source *chunkSource, draw restartDrawer) *transfer {
	created := &transfer{uploader: uploader, destination: drawn, source: source, draw: draw}
	_, _ = cryptorand.Read(created.key[:]) // It never fails.
	return created
}

// storeVideo sends the body, and makes it durable under the ID that getID then returns. A body of less than
// a chunk travels with that ID, which saves a round trip, unless mustStage is set.
// After an error, the caller calls cancelTargets.
func (transfer *transfer) storeVideo(ctx context.Context, getID func() (videoid.ID, error)) error {
	var err error
	if transfer.source.sizeBytes == 0 {
		_, err = transfer.source.getChunk(0)
	}
	if err != nil {
		return err
	}
	request, budget := wire.WriteReplicaRequest{Step: wire.WriteStepSeal, UploadKey: transfer.key}, transfer.uploader.budget
	if transfer.source.sizeBytes >= videoid.ChunkBytes || transfer.mustStage {
		err = transfer.streamChunks(ctx)
	} else if err = budget.acquireChunk(ctx); err == nil {
		defer budget.retained.Release(1)
		defer budget.inFlight.Release(1)
		first := transfer.source.chunks[0]
		request.Step, request.Data, request.Owner = wire.WriteStepWhole, first.data, first.owner
	}
	if err != nil {
		return err
	}
	if request.ID, err = getID(); err != nil {
		return err
	}
	request.IsNewVideo = !transfer.isCommitted
	return transfer.makeDurable(ctx, request)
}

// streamChunks stages the body on the targets, and returns once each chunk has a quorum.
func (transfer *transfer) streamChunks(ctx context.Context) error {
	transfer.active, transfer.inFlight = transfer.targets, semaphore.NewWeighted(maxUploadChunks)
	transfer.isStreaming, transfer.keptChunks = true, map[int]chunk{}
	transfer.source.beforeRead = func() error { return transfer.checkTargets(ctx) }
	transfer.watchTargets(time.Now())
	defer transfer.releaseReadAhead()
	for index := 0; ; index++ {
		next, err := transfer.loadChunk(ctx, index)
		if err != nil {
			return err
		}
		if next.data == nil {
			break
		}
		err = transfer.startChunk(ctx, index, next)
		if next.owner.Release(); err != nil {
			return err
		}
	}
	err := transfer.inFlight.Acquire(ctx, maxUploadChunks)
	if err == nil {
		err = transfer.checkTargets(ctx)
	}
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	transfer.isStreaming = false
	return cmp.Or(err, transfer.checkSuspendedLocked())
}

// getWritableSlotsLocked returns the candidates that have not refused the upload permanently.
func (transfer *transfer) getWritableSlotsLocked() clustermap.SlotSet {
	writable := transfer.view.GetCandidateSlots(transfer.group)
	for slot := range writable.All() {
		if isPermanent(transfer.failures[transfer.getNode(slot)]) {
			writable = writable.Without(slot)
		}
	}
	return writable
}

// startChunk sends one chunk once the upload's limit and the gateway's budget have room for it.
func (transfer *transfer) startChunk(ctx context.Context, index int, sent chunk) error {
	if err := transfer.checkTargets(ctx); err != nil {
		return err
	}
	if err := transfer.inFlight.Acquire(ctx, 1); err != nil {
		return err
	}
	transfer.updateState(func() {
		for slot := range transfer.skipped.All() {
			transfer.endTargetLocked(outcome{slot, wire.StatusStalled})
		}
	})
	if err := transfer.uploader.budget.acquireChunk(ctx); err != nil {
		return err
	}
	var slots clustermap.SlotSet
	progress := &chunkProgress{stepProgress: stepProgress{startedAt: time.Now()}, index: index, sent: chunk{sent.data, sent.owner.Retain()}}
	transfer.updateState(func() {
		slots, progress.pending, transfer.appends = transfer.active, transfer.active, append(transfer.appends, progress)
		if slots != 0 {
			transfer.sentChunkCount = index + 1
		}
	})
	appendStep := &step{destination: transfer.destination, calls: &transfer.calls, request: wire.WriteReplicaRequest{
		Step: wire.WriteStepAppend, UploadKey: transfer.key, ChunkIndex: index, Data: sent.data, Owner: sent.owner,
	}}
	appendStep.handleOutcome = func(received outcome) {
		transfer.updateState(func() {
			if progress.recordOutcome(received); received.status != wire.StatusOK {
				transfer.endTargetLocked(received)
			} else if index == 0 {
				transfer.hasFirstChunk = progress.acknowledged
			}
		})
	}
	appendStep.sendToRegions(slots)
	return nil
}

// startSeal sends seal to each target once that has every chunk. A dropped target reports its failure instead.
// It returns the skipped targets.
func (transfer *transfer) startSeal(seal step) (skipped clustermap.SlotSet) {
	report, canReplay := seal.handleOutcome, transfer.source.canReplay()
	seal.handleOutcome = func(received outcome) {
		transfer.updateState(func() {
			if received.status == wire.StatusDiskFull && !canReplay && transfer.active.Has(received.slot) {
				transfer.failures.SetStatus(transfer.getNode(received.slot), received.status)
				transfer.active, transfer.fullAtSeal = transfer.active.Without(received.slot), transfer.fullAtSeal.With(received.slot)
			}
			transfer.endTargetLocked(received)
		})
		report(received)
	}
	transfer.updateState(func() { transfer.seal, transfer.unsealed, skipped = &seal, transfer.targets, transfer.skipped })
	return skipped
}

// updateState runs change under the mutex. It then returns the budget of the chunks that have advanced, cancels
// the calls that no active target needs, and seals the targets that lack no chunk. It does not block.
func (transfer *transfer) updateState(change func()) {
	budget := transfer.uploader.budget
	transfer.mutex.Lock()
	change()
	var incomplete clustermap.SlotSet
	transfer.appends = slices.DeleteFunc(transfer.appends, func(progress *chunkProgress) bool {
		progress.pending &= transfer.active
		if !progress.hasQuorum && (progress.pending&^transfer.skipped == 0 || transfer.isDurable(progress.acknowledged)) {
			progress.hasQuorum = true
			budget.inFlight.Release(1)
			transfer.inFlight.Release(1)
		}
		if incomplete |= progress.pending; progress.pending == 0 {
			transfer.releaseChunkLocked(progress)
		}
		return progress.pending == 0
	})
	seal, sealable, active := transfer.seal, transfer.unsealed&^incomplete, transfer.active
	transfer.unsealed &= incomplete
	transfer.skipped &= incomplete
	transfer.mutex.Unlock()
	transfer.calls.cancelSlots(transfer.targets &^ active)
	for slot := range sealable.All() {
		if active.Has(slot) {
			seal.sendToSlot(slot)
		} else {
			seal.handleOutcome(outcome{slot, transfer.getFailures()[transfer.getNode(slot)]})
		}
	}
}

// releaseChunkLocked returns the budget of a chunk. A suspended transfer keeps one that its holders may lack.
func (transfer *transfer) releaseChunkLocked(progress *chunkProgress) {
	budget := transfer.uploader.budget
	if transfer.holders != 0 && !transfer.isDurable(progress.acknowledged) && budget.detached.TryAcquire(videoid.ChunkBytes) {
		transfer.keptChunks[progress.index] = progress.sent
	} else {
		progress.sent.owner.Release()
	}
	budget.retained.Release(1)
}

// endTargetLocked ends the upload on one target. Unless the target has sealed, it is told to free its chunks. If it was
// the last one, or too many candidates have disks that refuse writes, the transfer is suspended instead.
func (transfer *transfer) endTargetLocked(last outcome) {
	if node := transfer.getNode(last.slot); transfer.active.Has(last.slot) && last.status != wire.StatusOK {
		transfer.failures.SetStatus(node, last.status)
		isSuspended := transfer.isStreaming && (transfer.active.Count() == 1 || !transfer.isDurable(transfer.getWritableSlotsLocked()))
		if isSuspended {
			transfer.suspendLocked()
		}
		go func() { // Logging may block.
			if !isSuspended {
				transfer.sendCancel(node)
			}
			err := peer.Failures{node: last.status}.WrapError(transfer.view.Map, errTargetDropped)
			transfer.uploader.Failures.RecordFailure(failurelog.UploadTarget, err)
		}()
	}
	transfer.active = transfer.active.Without(last.slot)
}

// watchTargets runs every pollInterval while a target has chunks. It skips the late ones, and renews the leases,
// however slowly the client sends.
func (transfer *transfer) watchTargets(renewedAt time.Time) {
	var active clustermap.SlotSet
	transfer.updateState(func() {
		transfer.skipLateTargetsLocked()
		active = transfer.active | transfer.holders
	})
	if time.Since(renewedAt) >= renewalInterval {
		for slot := range active.All() {
			transfer.renewLease(slot)
		}
		renewedAt = time.Now()
	}
	if active != 0 {
		time.AfterFunc(pollInterval, func() { transfer.watchTargets(renewedAt) })
	}
}

// renewLease drops a target that answers that it has lost the chunks that it acknowledged, as after a restart.
func (transfer *transfer) renewLease(slot int) {
	transfer.mutex.Lock()
	request := &wire.RenewUploadRequest{UploadKey: transfer.key, HasFirstChunk: transfer.hasFirstChunk.Has(slot)}
	transfer.mutex.Unlock()
	options := peer.Options{Timeout: maxWriteTimeout, HandlerTime: rpc.BackgroundHandlerTime}
	peer.Start(transfer.view, transfer.getNode(slot), wire.RenewUpload, request, options, func(response *wire.RenewUploadResponse, err error) {
		if err == nil && response.HasLostChunks {
			transfer.updateState(func() {
				if transfer.isStreaming {
					transfer.endTargetLocked(outcome{slot, wire.StatusLeaseExpired})
				}
			})
		}
	})
}

// skipLateTargetsLocked skips the targets that are late for a chunk, if the upload can succeed without them: with the
// unused candidates if no other target is late, and otherwise only if the chunk has its quorum. So links that are all
// full skip no target.
func (transfer *transfer) skipLateTargetsLocked() {
	var late, lateAfterQuorum clustermap.SlotSet
	for _, progress := range transfer.appends {
		transfer.extendGracePeriod(&progress.stepProgress)
		if late |= progress.getLateSlots(); progress.hasQuorum {
			lateAfterQuorum |= progress.getLateSlots()
		}
	}
	if late&^transfer.skipped == 0 {
		return
	}
	view, group := transfer.view, transfer.group
	unused := view.GetResponsiveSlots(group, view.GetCandidateSlots(group)&^transfer.targets)
	usable := transfer.active | unused&^view.GetStalledSlots(group, unused)
	for _, skipped := range []clustermap.SlotSet{late, lateAfterQuorum} {
		if transfer.isDurable(usable &^ skipped &^ transfer.skipped) {
			transfer.recordStalls(skipped &^ transfer.skipped)
			transfer.skipped |= skipped
			return
		}
	}
}

// cancelTargets frees the chunks of the transfer and its predecessors, here and on the targets.
func (transfer *transfer) cancelTargets() {
	transfer.releasePredecessor()
	var canceled clustermap.SlotSet
	transfer.updateState(func() {
		canceled, transfer.active, transfer.holders, transfer.unsealed = transfer.active|transfer.holders, 0, 0, 0
		for _, kept := range transfer.keptChunks {
			kept.owner.Release()
			transfer.uploader.budget.detached.Release(videoid.ChunkBytes)
		}
		clear(transfer.keptChunks)
	})
	for slot := range canceled.All() {
		transfer.sendCancel(transfer.getNode(slot))
	}
}

// sendCancel is best effort: a target that misses it frees the chunks when their lease ends.
func (transfer *transfer) sendCancel(node clustermap.NodeIndex) {
	request := &wire.WriteReplicaRequest{Step: wire.WriteStepCancel, UploadKey: transfer.key}
	peer.Notify(transfer.view, node, wire.WriteReplica, request, peer.Options{Timeout: maxWriteTimeout})
}

func (transfer *transfer) getFailures() peer.Failures {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	return maps.Clone(transfer.failures)
}
