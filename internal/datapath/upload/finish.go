package upload

import (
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
	// step stores the video. It reports to outcomes, as the replacements do.
	*step
	outcomes chan outcome
	routes   []route
	progress *replicaProgress
	failures peer.Failures
	// sources holds the nodes that have stored the video, under any version of the group.
	sources []clustermap.NodeIndex
}

func newCompletion(chosen destination, request wire.WriteReplicaRequest) *completion {
	// A slot has at most one call outstanding, so a callback never blocks.
	outcomes := make(chan outcome, chosen.view.GetCandidateSlots().Count())
	return &completion{
		step:     &step{destination: chosen, request: request, handleOutcome: func(received outcome) { outcomes <- received }},
		outcomes: outcomes, progress: newReplicaProgress(chosen.view.Map, chosen.group, chosen.targets),
	}
}

// makeDurable sends the last step, and returns as soon as the video is durable. The remaining targets finish
// in the background.
func (transfer *transfer) makeDurable(request wire.WriteReplicaRequest) error {
	completion := newCompletion(transfer.destination, request)
	if request.Step == wire.WriteStepWhole {
		completion.routes = completion.sendToRegions(transfer.targets)
	} else {
		transfer.startSeal(*completion.step)
	}
	err := completion.awaitDurability(transfer.uploader.Network)
	transfer.updateState(func() {
		for node, status := range completion.failures {
			transfer.failures.SetStatus(node, status)
		}
	})
	if err == nil && completion.progress.pending != 0 {
		go completion.watchPendingSlots()
	}
	return err
}

// awaitDurability receives the outcomes, and replaces the targets that fail or are late.
func (completion *completion) awaitDurability(network *peer.Network) error {
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	for unblockedAt := time.Now(); !completion.isDurable(completion.progress.acknowledged); {
		select {
		case received := <-completion.outcomes:
			completion.recordOutcome(received)
		case now := <-poll.C:
			completion.followMap(network.GetView())
			responsive := completion.view.GetResponsiveSlots(completion.group, completion.view.GetCandidateSlots())
			completion.startReplacements(responsive)
			if !completion.progress.isBlocked(responsive) {
				unblockedAt = now
			}
			if completion.progress.isExhausted() || now.Sub(unblockedAt) >= blockedTimeout {
				return completion.describeRefusal()
			}
		}
	}
	return nil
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
		*completion = *newCompletion(destination{view: view, group: completion.group}, completion.request)
		completion.sources = sources
	}
}

// startReplacements sends a whole video again. A streamed one is fetched from a node that has stored it.
func (completion *completion) startReplacements(responsive clustermap.SlotSet) {
	step, progress := completion.step, completion.progress
	isWhole := step.request.Step == wire.WriteStepWhole
	if !isWhole && len(completion.sources) == 0 && progress.pending != 0 {
		return
	}
	slow := step.view.GetStalledSlots(step.group, responsive&^progress.pending)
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
	report := func(status wire.Status) { step.reportOutcome(slot, status) }
	startWrite(step.view, step.getNode(slot), &step.request, peer.Options{Timeout: maxWriteTimeout}, report)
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
	completion.failures.AddUnresponsive(view, completion.group, view.GetCandidateSlots()&^completion.progress.acknowledged)
	return completion.failures.WrapError(view.Map, ErrNotDurable)
}

// watchPendingSlots records the targets of a durable video as stalled if they exceed the grace period.
func (completion *completion) watchPendingSlots() {
	progress := completion.progress
	graceEnded := time.NewTimer(time.Until(progress.lateAt))
	defer graceEnded.Stop()
	for progress.pending != 0 {
		select {
		case received := <-completion.outcomes:
			progress.recordOutcome(received)
		case <-graceEnded.C:
			completion.recordStalls(progress.pending)
			return
		}
	}
}
