package upload

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// completion is the last phase of an upload: it collects fsynced replicas until they are durable.
type completion struct {
	// step stores the video. It reports to outcomes, as the replacements do.
	*step
	outcomes chan outcome
	routes   []route
	skipped  clustermap.SlotSet // The targets that were already late for a chunk.
	progress *replicaProgress
	failures peer.Failures
	// sources holds the nodes that have stored the video, under any version of the group.
	sources []clustermap.NodeIndex
}

func newCompletion(chosen destination, request wire.WriteReplicaRequest, calls *callSet) *completion {
	// A slot has at most one call outstanding, so a callback never blocks.
	outcomes := make(chan outcome, chosen.view.GetCandidateSlots(chosen.group).Count())
	return &completion{
		step:     &step{destination: chosen, request: request, calls: calls, handleOutcome: func(received outcome) { outcomes <- received }},
		outcomes: outcomes, progress: newReplicaProgress(chosen.view.Map, chosen.group, chosen.targets),
	}
}

// makeDurable sends the last step, and returns as soon as the video is durable. The remaining targets finish
// in the background, if the budget has room for their payload. Otherwise repair gives them the video.
func (transfer *transfer) makeDurable(ctx context.Context, request wire.WriteReplicaRequest) error {
	completion := newCompletion(transfer.destination, request, &callSet{})
	if request.Step == wire.WriteStepWhole {
		completion.routes = completion.sendToRegions(transfer.targets)
	} else {
		completion.skipped = transfer.startSeal(*completion.step)
	}
	err := completion.awaitDurability(ctx, transfer.uploader.Network)
	transfer.updateState(func() {
		for node, status := range completion.failures {
			if !isPermanent(transfer.failures[node]) { // After a map change, a fetch without a source would hide a full disk.
				transfer.failures.SetStatus(node, status)
			}
		}
	})
	if err != nil {
		transfer.retainFullTargets()
	}
	detached, payloadBytes := transfer.uploader.budget.detached, int64(0)
	if len(request.Data) > maxInteractiveBytes { // The transport copies a shorter payload, and bounds such copies itself.
		payloadBytes = videoid.ChunkBytes
	}
	if err == nil && completion.progress.pending != 0 && detached.TryAcquire(payloadBytes) {
		go func() {
			defer detached.Release(payloadBytes)
			completion.watchPendingSlots()
		}()
	} else {
		completion.calls.cancelSlots(transfer.view.GetCandidateSlots(transfer.group))
	}
	return err
}

// awaitDurability receives the outcomes, and replaces the targets that fail or are late. The end of ctx stops only
// a wait beyond peer.LagTimeout, because a timely write costs less than its abort.
func (completion *completion) awaitDurability(ctx context.Context, network *peer.Network) error {
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	for !completion.isDurable(completion.progress.acknowledged) {
		select {
		case received := <-completion.outcomes:
			completion.recordOutcome(received)
		case <-poll.C:
			if ctx.Err() != nil && time.Since(completion.progress.startedAt) >= peer.LagTimeout {
				return ctx.Err()
			}
			completion.followMap(network.GetView())
			responsive := completion.view.GetResponsiveSlots(completion.group, completion.view.GetCandidateSlots(completion.group))
			completion.extendGracePeriod(&completion.progress.stepProgress)
			completion.startReplacements(responsive)
			if !completion.progress.canSucceed(responsive) || completion.hasOnlyUnreadyHolders() {
				return completion.describeRefusal()
			}
		}
	}
	return nil
}

// hasOnlyUnreadyHolders reports whether refusalDeadline has passed with every target failed, and holders still catching up.
func (completion *completion) hasOnlyUnreadyHolders() bool {
	progress := completion.progress
	return progress.acknowledged|progress.original == 0 && time.Since(progress.startedAt) >= refusalDeadline &&
		slices.Contains(slices.Collect(maps.Values(completion.failures)), wire.StatusNotReady)
}

func (completion *completion) recordOutcome(received outcome) {
	node := completion.getNode(received.slot)
	completion.progress.recordOutcome(received)
	completion.failures.SetStatus(node, received.status)
	if received.status == wire.StatusOK {
		completion.sources = append(completion.sources, node)
	}
}

// followMap starts over if the group has changed: acknowledgements under two versions could count one copy twice.
func (completion *completion) followMap(view peer.View) {
	if sources := completion.sources; !view.IsUnchangedSince(completion.group, completion.view.Epoch) {
		*completion = *newCompletion(destination{view: view, group: completion.group}, completion.request, completion.calls)
		completion.sources = sources
	}
}

// startReplacements sends a whole video again. A streamed one is fetched from a node that has stored it.
func (completion *completion) startReplacements(responsive clustermap.SlotSet) {
	step, progress := completion.step, completion.progress
	isWhole := step.request.Step == wire.WriteStepWhole
	slow := step.view.GetStalledSlots(step.group, responsive&^progress.pending) | completion.skipped&progress.original
	// A timely target is about to become a source, which spares a replacement in its region a copy across regions.
	timely := progress.original & responsive &^ slow &^ progress.getLateSlots()
	if !isWhole && (timely != 0 || len(completion.sources) == 0 && progress.pending != 0) {
		return
	}
	for _, planned := range completion.routes {
		if !responsive.Has(planned.slot) {
			slow |= planned.forwarded
		}
	}
	slots := progress.chooseReplacements(responsive, slow)
	progress.recordAttempts(slots)
	for slot := range slots.All() {
		if isWhole {
			step.resendVideo(slot)
		} else {
			step.restoreReplica(slot, chooseSource(step.view.Map, completion.sources, step.getNode(slot)))
		}
	}
}

// resendVideo has the longest timeout, because the upload needs the holder of slot.
func (step *step) resendVideo(slot int) {
	options := getWriteOptions(&step.request)
	options.Timeout = maxWriteTimeout
	step.sendWithOptions(slot, options)
}

// restoreReplica has the holder of slot fetch the video from source.
func (step *step) restoreReplica(slot int, source clustermap.NodeIndex) {
	request := &wire.RestoreRequest{IDs: []videoid.ID{step.request.ID}, Source: source}
	peer.Start(step.view, step.getNode(slot), wire.Restore, request, replicate.GetBulkOptions(), func(response *wire.StatusList, err error) {
		status := wire.StatusFailed
		if err != nil {
			status = peer.GetCallStatus(err)
		} else if len(response.Statuses) == 1 {
			status = response.Statuses[0]
		}
		step.reportOutcome(slot, status)
	})
}

func (completion *completion) describeRefusal() error {
	view := completion.view
	completion.failures.AddUnresponsive(view, completion.group, view.GetCandidateSlots(completion.group)&^completion.progress.acknowledged)
	return completion.failures.WrapError(view.Map, ErrNotDurable)
}

// watchPendingSlots waits for the remaining targets of a durable video, and records those that exceed the grace period as stalled.
func (completion *completion) watchPendingSlots() {
	progress := completion.progress
	graceEnded := time.NewTimer(time.Until(progress.lateAt))
	defer graceEnded.Stop()
	for progress.pending != 0 {
		select {
		case received := <-completion.outcomes:
			progress.recordOutcome(received)
		case <-graceEnded.C:
			if completion.extendGracePeriod(&progress.stepProgress); progress.getLateSlots() == 0 {
				graceEnded.Reset(time.Until(progress.lateAt))
			} else {
				completion.recordStalls(progress.pending)
			}
		}
	}
}
