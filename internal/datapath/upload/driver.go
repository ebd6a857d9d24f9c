package upload

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

var errTargetDropped = errors.New("an upload continues without one target")

// applyEvent runs event under the mutex, and then performs the machine's actions. It does not block.
func (transfer *transfer) applyEvent(event func(now time.Time)) {
	transfer.mutex.Lock()
	machine, now := &transfer.machine, time.Now()
	event(now)
	due := machine.takeActions(now)
	transfer.releaseBudgetLocked(&due)
	transfer.schedulePollLocked()
	view, finalStep, sources := transfer.getViewLocked(), transfer.finalStep, machine.sources
	active, obsolete, hasFirstChunk := machine.active, machine.obsolete, machine.hasFirstChunk
	if due.replace != 0 { // The upload may end as soon as the mutex is free.
		defer finalStep.request.Owner.Retain().Release()
	}
	transfer.mutex.Unlock()

	transfer.appendCalls.cancelSlots(transfer.targets &^ active)
	for slot := range due.seal.All() {
		if obsolete.Has(slot) {
			finalStep.copyWithView(transfer.view).sendToSlot(slot)
		} else {
			finalStep.sendToSlot(slot)
		}
	}
	for slot := range due.replace.All() {
		finalStep.sendReplacement(slot, sources)
	}
	for slot := range due.renew.All() {
		transfer.renewLease(slot, hasFirstChunk.Has(slot))
	}
	for slot := range due.check.All() {
		transfer.startDiskCheck(slot, func(outcome) {})
	}
	for slot := range due.free.All() {
		transfer.sendCancel(transfer.getNode(slot))
	}
	for _, node := range due.stalled {
		view.RecordStatus(node, wire.StatusStalled)
	}
	for _, failure := range due.dropped {
		err := peer.Failures{transfer.getNode(failure.slot): failure.status}.WrapError(transfer.view.Map, errTargetDropped)
		go transfer.uploader.Failures.RecordFailure(failurelog.UploadTarget, err) // Logging may block.
	}
	if due.hasEnded {
		close(transfer.ended)
	}
}

// releaseBudgetLocked returns the budget of the chunks that have advanced. A failed transfer keeps those that its parked
// targets may lack.
func (transfer *transfer) releaseBudgetLocked(due *actions) {
	machine, budget := &transfer.machine, transfer.uploader.budget
	if due.quorumCount > 0 {
		budget.inFlight.Release(int64(due.quorumCount))
		transfer.inFlight.Release(int64(due.quorumCount))
	}
	for _, progress := range due.finished {
		isNeeded := machine.phase == phaseFailed && machine.parked != 0 && !transfer.isDurable(progress.acknowledged)
		if isNeeded && budget.detached.TryAcquire(videoid.ChunkBytes) {
			transfer.keptChunks[progress.index] = progress.sent
		} else {
			progress.sent.owner.Release()
		}
		budget.retained.Release(1)
	}
	if transfer.detachedBytes > 0 && machine.final.pending == 0 {
		budget.detached.Release(transfer.detachedBytes)
		transfer.detachedBytes = 0
	}
}

func (transfer *transfer) schedulePollLocked() {
	switch needsPolls := transfer.machine.needsPolls(); {
	case needsPolls && transfer.pollTimer == nil:
		transfer.pollTimer = time.AfterFunc(pollInterval, func() { transfer.applyEvent(transfer.pollLocked) })
	case !needsPolls && transfer.pollTimer != nil && transfer.pollTimer.Stop():
		transfer.pollTimer = nil
	}
}

func (transfer *transfer) pollLocked(now time.Time) {
	transfer.pollTimer = nil
	if transfer.machine.phase == phaseStoring {
		transfer.followMapLocked(now)
	}
	view, group := transfer.getViewLocked(), transfer.group
	candidates := view.GetCandidateSlots(group)
	transfer.machine.handlePoll(conditions{
		now: now, responsive: view.GetResponsiveSlots(group, candidates), stalled: view.GetStalledSlots(group, candidates),
		getSendIdleDuration: func(slot int) time.Duration { return view.GetSendIdleDuration(view.GetNode(group, slot)) },
	})
}

// getViewLocked returns the view whose map the machine has.
func (transfer *transfer) getViewLocked() peer.View {
	if transfer.finalStep != nil {
		return transfer.finalStep.view
	}
	return transfer.view
}

func (transfer *transfer) followMapLocked(now time.Time) {
	view := transfer.uploader.Network.GetView()
	if !view.IsUnchangedSince(transfer.group, transfer.finalStep.view.Epoch) {
		transfer.finalStep = transfer.finalStep.copyWithView(view)
		transfer.machine.handleNewVersion(view.Map, now)
	}
}

func (transfer *transfer) renewLease(slot int, hasFirstChunk bool) {
	request := &wire.RenewUploadRequest{UploadKey: transfer.key, HasFirstChunk: hasFirstChunk}
	options := peer.Options{Timeout: maxWriteTimeout, HandlerTime: rpc.BackgroundHandlerTime}
	peer.Start(transfer.view, transfer.getNode(slot), wire.RenewUpload, request, options, func(response *wire.RenewUploadResponse, err error) {
		if err == nil && response.HasLostChunks {
			transfer.applyEvent(func(time.Time) { transfer.machine.handleLostChunks(slot) })
		}
	})
}

// sendCancel is best effort: a target that misses it frees the chunks when their lease ends.
func (transfer *transfer) sendCancel(node clustermap.NodeIndex) {
	request := &wire.WriteReplicaRequest{Step: wire.WriteStepCancel, UploadKey: transfer.key}
	peer.Notify(transfer.view, node, wire.WriteReplica, request, peer.Options{Timeout: maxWriteTimeout})
}

// checkNotFailed returns ErrNotDurable in phaseFailed, and otherwise nil.
func (transfer *transfer) checkNotFailed() error {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	if transfer.machine.phase != phaseFailed {
		return nil
	}
	return transfer.machine.failures.WrapError(transfer.machine.clusterMap, ErrNotDurable)
}

func (transfer *transfer) getFailures() peer.Failures {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	return maps.Clone(transfer.machine.failures)
}

func (transfer *transfer) getReceivers() []clustermap.NodeIndex {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	return slices.Clone(transfer.machine.receivers)
}

// hasChunkHolders reports whether a successor can read the chunks that the source has released from some node.
func (transfer *transfer) hasChunkHolders() bool {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	return transfer.machine.parked != 0 || !transfer.machine.body.canReplay && len(transfer.machine.sources) > 0
}
