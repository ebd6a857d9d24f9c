package upload

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// blockedTimeout is how long an upload waits for enough holders to become usable. It outlasts a
// reconnection, and with the 3 s after which a silent peer is down it keeps a refusal within 5 s.
const blockedTimeout = time.Second

// completion is the last phase of an upload: it collects fsynced replicas until they are durable.
type completion struct {
	// step stores the video on the targets. Its outcomes also carry those of the replacements.
	step     *step
	progress *replicaProgress
	failures peer.Failures
	// sources holds the nodes that have stored the video, under any version of the group.
	sources []clustermap.NodeIndex
}

// makeDurable returns as soon as the video is durable under id. The remaining targets finish in the background.
func (transfer *transfer) makeDurable(ctx context.Context, id videoid.ID) error {
	if transfer.wholeVideo != nil {
		wholeStep := transfer.newStep(wire.WriteReplicaRequest{Step: wire.WriteStepWhole, ID: id, Data: transfer.wholeVideo})
		wholeStep.sendToRegions(transfer.targets)
		return awaitDurability(ctx, transfer.uploader.Network, wholeStep, transfer.targets)
	}
	sealStep := transfer.newStep(wire.WriteReplicaRequest{Step: wire.WriteStepSeal, ID: id})
	var slots clustermap.SlotSet
	for slot := range transfer.appends {
		slots = slots.With(slot)
		go transfer.sealTarget(sealStep, slot)
	}
	err := awaitDurability(ctx, transfer.uploader.Network, sealStep, slots)
	if err != nil {
		transfer.cancel()
	}
	return err
}

// awaitDurability receives the outcomes of finalStep on slots, and replaces those that fail or lag.
func awaitDurability(ctx context.Context, network *peer.Network, finalStep *step, slots clustermap.SlotSet) error {
	completion := &completion{step: finalStep, progress: newReplicaProgress(finalStep.view.Map, finalStep.group, slots)}
	defer completion.watchPendingSlots()
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	startedAt := time.Now()
	for unblockedAt := startedAt; !completion.progress.isDurable(completion.progress.stored); {
		select {
		case received := <-completion.step.outcomes:
			completion.recordOutcome(received)
		case <-ctx.Done():
			return ctx.Err()
		case now := <-poll.C:
			completion.followMap(network.GetView())
			view := completion.step.view
			responsive := view.GetResponsiveSlots(finalStep.group, view.GetCandidateSlots())
			completion.startReplacements(ctx, responsive, now)
			if !completion.progress.isBlocked(responsive, now) {
				unblockedAt = now
			}
			isOverdue := finalStep.request.Step == wire.WriteStepWhole && now.Sub(startedAt) >= wholeVideoTimeout
			if isOverdue || completion.progress.isExhausted() || now.Sub(unblockedAt) >= blockedTimeout {
				return completion.describeRefusal(now)
			}
		}
	}
	return nil
}

func (completion *completion) recordOutcome(received outcome) {
	node := completion.step.getNode(received.slot)
	completion.progress.recordOutcome(received, time.Now())
	completion.failures.SetStatus(node, received.status)
	if received.status == wire.StatusOK {
		completion.sources = append(completion.sources, node)
	}
}

// followMap starts over if the group has changed: acknowledgements under two versions could count one copy twice.
func (completion *completion) followMap(view peer.View) {
	if previous := completion.step; !view.IsUnchangedSince(previous.group, previous.view.Epoch) {
		completion.step = newStep(view, previous.group, previous.request)
		completion.progress, completion.failures = newReplicaProgress(view.Map, previous.group, 0), nil
	}
}

// startReplacements sends a whole video again. A streamed one is fetched from a node that has stored it.
func (completion *completion) startReplacements(ctx context.Context, responsive clustermap.SlotSet, now time.Time) {
	step, progress := completion.step, completion.progress
	isWhole := step.request.Step == wire.WriteStepWhole
	if !isWhole && len(completion.sources) == 0 && progress.pending != 0 {
		return
	}
	slots := progress.chooseReplacements(responsive, now)
	progress.recordAttempts(slots)
	for slot := range slots.All() {
		if isWhole {
			step.sendToSlot(slot)
			continue
		}
		request := wire.RestoreRequest{IDs: []videoid.ID{step.request.ID}, Source: chooseSource(step.view.Map, completion.sources, step.getNode(slot))}
		options := replicate.GetBulkOptions()
		options.WaitsUntilDown = true
		go func() {
			for _, status := range peer.RestoreReplicas(ctx, step.view, clustermap.SlotSet(0).With(slot), request, options) {
				step.outcomes <- outcome{slot, status}
			}
		}()
	}
}

// chooseSource returns a source in the region of destination, else the last one, else NoNode.
func chooseSource(clusterMap *clustermap.Map, sources []clustermap.NodeIndex, destination clustermap.NodeIndex) clustermap.NodeIndex {
	chosen := clustermap.NoNode
	for _, chosen = range sources {
		if clusterMap.Nodes[chosen].Region == clusterMap.Nodes[destination].Region {
			break
		}
	}
	return chosen
}

func (completion *completion) describeRefusal(now time.Time) error {
	step, progress := completion.step, completion.progress
	for slot := range progress.getLaggingSlots(now).All() {
		completion.failures.SetStatus(step.getNode(slot), wire.StatusStalled)
	}
	completion.failures.AddUnresponsive(step.view, step.group, step.view.GetCandidateSlots()&^progress.stored)
	return completion.failures.WrapError(step.view.Map, ErrNotDurable)
}

// watchPendingSlots makes later uploads avoid the targets that are still pending after peer.LagTimeout.
func (completion *completion) watchPendingSlots() {
	step, pending := completion.step, completion.progress.pending
	if pending == 0 {
		return
	}
	time.AfterFunc(peer.LagTimeout, func() {
		for len(step.outcomes) > 0 {
			pending = pending.Without((<-step.outcomes).slot)
		}
		step.trackLag(pending)
	})
}
