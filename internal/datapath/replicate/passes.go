package replicate

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// SelectPassSlots returns required, and as many other slots of task as fit into memory with them. It returns at least one of a task's slots.
func (replicator *Replicator) SelectPassSlots(task EncodeTask, required clustermap.SlotSet) clustermap.SlotSet {
	selected := required
	for slot := range task.Slots.All() {
		if selected == 0 || replicator.Network.GetCodec(task.ID.GetGroup()).GetStripeBytes(task.ID, uint64(selected.With(slot))) <= replicator.maxPassBytes {
			selected = selected.With(slot)
		}
	}
	return selected
}

// ReserveFragmentMemory waits until this node may compute sizeBytes of fragments. Demotions and repairs share the
// memory of one pass. Up to MaxBatchBytes need no reservation, because their callers limit the running batches.
func (replicator *Replicator) ReserveFragmentMemory(ctx context.Context, sizeBytes int64) (release func(), err error) {
	if sizeBytes <= MaxBatchBytes {
		return func() {}, nil
	}
	sizeBytes = min(sizeBytes, maxPassBytes)
	if err := replicator.largeFragments.Acquire(ctx, sizeBytes); err != nil {
		return nil, err
	}
	return func() { replicator.largeFragments.Release(sizeBytes) }, nil
}

// encodeInPasses is encodeFragments, but reads a video again for each part of its fragments that fits into maxPassBytes.
func (replicator *Replicator) encodeInPasses(ctx context.Context, view peer.View, tasks []EncodeTask,
	isSufficient func(index int, acknowledged, pending clustermap.SlotSet) bool,
) []wire.Encoding {
	if len(tasks) != 1 { // A video above MaxBatchBytes is a batch by itself.
		return replicator.encodeFragments(ctx, view, tasks, isSufficient)
	}
	var total wire.Encoding
	for remaining := tasks[0]; ; {
		pass := EncodeTask{ID: remaining.ID, Slots: replicator.SelectPassSlots(remaining, 0)}
		remaining.Slots &^= pass.Slots
		encoding := replicator.encodeFragments(ctx, view, []EncodeTask{pass}, func(_ int, acknowledged, pending clustermap.SlotSet) bool {
			return isSufficient(0, total.Stored|acknowledged|remaining.Slots, pending)
		})[0]
		if total.Status == wire.StatusOK && encoding.Status == wire.StatusOK && encoding.Fingerprint != total.Fingerprint {
			replicator.Logger.Error("two passes' encodings differ", "video", pass.ID.GetLabel())
			return []wire.Encoding{{Status: wire.StatusCorrupt}}
		}
		encoding.Stored, encoding.Failures = encoding.Stored|total.Stored, append(encoding.Failures, total.Failures...)
		if total = encoding; total.Status != wire.StatusOK || remaining.Slots == 0 {
			return []wire.Encoding{total}
		}
	}
}
