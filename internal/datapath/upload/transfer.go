package upload

import (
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

	mutex sync.Mutex
	// active holds the targets that have failed no step, and have neither sealed nor been canceled.
	active   clustermap.SlotSet
	failures peer.Failures
	appends  []*chunkProgress // The chunks that an active target lacks.
	// seal is sent to each slot of unsealed once that has every chunk.
	seal     *step
	unsealed clustermap.SlotSet
}

type chunkProgress struct {
	stepProgress
	hasQuorum bool
}

func (uploader *Uploader) newTransfer(drawn destination, source *chunkSource) *transfer {
	created := &transfer{uploader: uploader, destination: drawn, source: source}
	_, _ = cryptorand.Read(created.key[:]) // It never fails.
	return created
}

// storeVideo sends the body, and makes it durable under the ID that getID then returns. A body of less than
// a chunk travels with that ID, which saves a round trip.
func (transfer *transfer) storeVideo(ctx context.Context, getID func() (videoid.ID, error)) (err error) {
	defer func() {
		if err != nil {
			transfer.cancelTargets()
		}
	}()
	first, err := transfer.source.getChunk(0)
	if err != nil {
		return err
	}
	request, budget := wire.WriteReplicaRequest{Step: wire.WriteStepSeal, UploadKey: transfer.key}, transfer.uploader.budget
	if len(first.data) == videoid.ChunkBytes {
		err = transfer.streamChunks(ctx)
	} else if err = budget.acquireChunk(ctx); err == nil {
		defer budget.retained.Release(1)
		defer budget.inFlight.Release(1)
		request.Step, request.Data, request.Owner = wire.WriteStepWhole, first.data, first.owner
	}
	if err != nil {
		return err
	}
	if request.ID, err = getID(); err != nil {
		return err
	}
	// makeDurable takes no context: its outcome must not depend on whether the client is still connected.
	return transfer.makeDurable(request)
}

// streamChunks stages the body on the targets, and returns once each chunk has a quorum.
func (transfer *transfer) streamChunks(ctx context.Context) error {
	transfer.active, transfer.inFlight = transfer.targets, semaphore.NewWeighted(maxUploadChunks)
	transfer.watchTargets(time.Now())
	for index := 0; ; index++ {
		next, err := transfer.source.getChunk(index)
		if err != nil {
			return err
		}
		if next.data == nil {
			break
		}
		if err := transfer.startChunk(ctx, index, next); err != nil {
			return err
		}
	}
	if err := transfer.inFlight.Acquire(ctx, maxUploadChunks); err != nil {
		return err
	}
	return transfer.checkFeasible()
}

// checkFeasible fails once no target is left, or too many candidates have disks that refuse writes.
func (transfer *transfer) checkFeasible() error {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	if len(transfer.failures) > 0 && (transfer.active == 0 || !transfer.isDurable(transfer.getWritableSlotsLocked())) {
		return transfer.failures.WrapError(transfer.view.Map, ErrNotDurable)
	}
	return nil
}

// getWritableSlotsLocked returns the candidates that have not refused the upload permanently.
func (transfer *transfer) getWritableSlotsLocked() clustermap.SlotSet {
	writable := transfer.view.GetCandidateSlots()
	for slot := range writable.All() {
		if isPermanent(transfer.failures[transfer.getNode(slot)]) {
			writable = writable.Without(slot)
		}
	}
	return writable
}

// startChunk sends one chunk once the upload's limit and the gateway's budget have room for it.
func (transfer *transfer) startChunk(ctx context.Context, index int, sent chunk) error {
	if err := transfer.checkFeasible(); err != nil {
		return err
	}
	if err := transfer.inFlight.Acquire(ctx, 1); err != nil {
		return err
	}
	if err := transfer.uploader.budget.acquireChunk(ctx); err != nil {
		return err
	}
	var slots clustermap.SlotSet
	progress := &chunkProgress{stepProgress: stepProgress{startedAt: time.Now()}}
	transfer.updateState(func() {
		slots, progress.pending, transfer.appends = transfer.active, transfer.active, append(transfer.appends, progress)
	})
	appendStep := &step{destination: transfer.destination, request: wire.WriteReplicaRequest{
		Step: wire.WriteStepAppend, UploadKey: transfer.key, ChunkIndex: index, Data: sent.data, Owner: sent.owner,
	}}
	appendStep.handleOutcome = func(received outcome) {
		transfer.updateState(func() {
			if progress.recordOutcome(received); received.status != wire.StatusOK {
				transfer.endTargetLocked(received)
			}
		})
	}
	appendStep.sendToRegions(slots)
	return nil
}

// startSeal sends seal to each target once that has every chunk. A dropped target reports its failure instead.
func (transfer *transfer) startSeal(seal step) {
	report := seal.handleOutcome
	seal.handleOutcome = func(received outcome) {
		transfer.updateState(func() { transfer.endTargetLocked(received) })
		report(received)
	}
	transfer.updateState(func() { transfer.seal, transfer.unsealed = &seal, transfer.targets })
}

// updateState runs change under the mutex. It then returns the budget of the chunks that have advanced, and seals
// the targets that lack no chunk. It does not block.
func (transfer *transfer) updateState(change func()) {
	budget := transfer.uploader.budget
	transfer.mutex.Lock()
	change()
	var incomplete clustermap.SlotSet
	transfer.appends = slices.DeleteFunc(transfer.appends, func(progress *chunkProgress) bool {
		progress.pending &= transfer.active
		if !progress.hasQuorum && (progress.pending == 0 || transfer.isDurable(progress.acknowledged)) {
			progress.hasQuorum = true
			budget.inFlight.Release(1)
			transfer.inFlight.Release(1)
		}
		if incomplete |= progress.pending; progress.pending == 0 {
			budget.retained.Release(1)
		}
		return progress.pending == 0
	})
	seal, sealable, active := transfer.seal, transfer.unsealed&^incomplete, transfer.active
	transfer.unsealed &= incomplete
	transfer.mutex.Unlock()
	for slot := range sealable.All() {
		if active.Has(slot) {
			seal.sendToSlot(slot)
		} else {
			seal.handleOutcome(outcome{slot, transfer.getFailures()[transfer.getNode(slot)]})
		}
	}
}

// endTargetLocked ends the upload on one target. Unless the target has sealed, it is told to free its chunks.
func (transfer *transfer) endTargetLocked(last outcome) {
	if node := transfer.getNode(last.slot); transfer.active.Has(last.slot) && last.status != wire.StatusOK {
		transfer.failures.SetStatus(node, last.status)
		go func() { // Logging may block.
			transfer.sendCancel(node)
			err := peer.Failures{node: last.status}.WrapError(transfer.view.Map, errTargetDropped)
			transfer.uploader.Failures.RecordFailure(failurelog.UploadTarget, err)
		}()
	}
	transfer.active = transfer.active.Without(last.slot)
}

// watchTargets runs every pollInterval while a target is active. It drops the late ones, and renews the leases
// of the others, however slowly the client sends.
func (transfer *transfer) watchTargets(renewedAt time.Time) {
	var active clustermap.SlotSet
	transfer.updateState(func() {
		transfer.dropLateTargetsLocked()
		active = transfer.active
	})
	if time.Since(renewedAt) >= renewalInterval {
		request := &wire.RenewUploadRequest{UploadKey: transfer.key}
		for slot := range active.All() {
			peer.Notify(transfer.view, transfer.getNode(slot), wire.RenewUpload, request, peer.Options{Timeout: maxWriteTimeout})
		}
		renewedAt = time.Now()
	}
	if active != 0 {
		time.AfterFunc(pollInterval, func() { transfer.watchTargets(renewedAt) })
	}
}

// dropLateTargetsLocked drops the targets that are late for a chunk, if the upload can succeed without them: with the
// unused candidates if no other target is late, and otherwise only if the chunk has its quorum. So links that are all
// full drop no target.
func (transfer *transfer) dropLateTargetsLocked() {
	var late, lateAfterQuorum clustermap.SlotSet
	for _, progress := range transfer.appends {
		if late |= progress.getLateSlots(); progress.hasQuorum {
			lateAfterQuorum |= progress.getLateSlots()
		}
	}
	if late == 0 {
		return
	}
	view, group := transfer.view, transfer.group
	unused := view.GetResponsiveSlots(group, view.GetCandidateSlots()&^transfer.targets)
	usable := transfer.active | unused&^view.GetStalledSlots(group, unused)
	for _, dropped := range []clustermap.SlotSet{late, lateAfterQuorum} {
		if transfer.isDurable(usable &^ dropped) {
			transfer.recordStalls(dropped)
			for slot := range dropped.All() {
				transfer.endTargetLocked(outcome{slot, wire.StatusStalled})
			}
			return
		}
	}
}

// cancelTargets frees the chunks on all active targets.
func (transfer *transfer) cancelTargets() {
	var canceled clustermap.SlotSet
	transfer.updateState(func() { canceled, transfer.active, transfer.unsealed = transfer.active, 0, 0 })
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
