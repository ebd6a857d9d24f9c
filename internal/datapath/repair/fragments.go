package repair

import (
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/partialsum"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxDecodedBytes bounds the ranges that all batches decode at once, one per video. A video counts as at least one chunk.
const maxDecodedBytes = 3 * replicate.MaxBatchBytes

// rebuiltBatch has the fragments of each video in summed or in decoded, unless both attempts failed.
type rebuiltBatch struct {
	ids     []videoid.ID
	summed  []erasure.SummedFragments
	decoded []*erasure.Stripe
}

func (rebuilt rebuiltBatch) getFragment(target peer.Target) wire.Fragment {
	if rebuilt.summed[target.Index] == nil {
		return replicate.SelectFragments(rebuilt.ids, rebuilt.decoded)(target)
	}
	payload := rebuilt.summed[target.Index][target.Slot]
	return wire.Fragment{ID: rebuilt.ids[target.Index], Index: target.Slot, Checksum: erasure.ComputeChecksum(payload), Payload: payload}
}

func getSumTask(view peer.View, item *task) partialsum.Task {
	return partialsum.Task{ID: item.id, Sources: selectTimelySlots(view, item.id.GetGroup(), item.sumSources), Targets: item.slots}
}

// computeFragments uses partial sums where they apply and verify, and decodes the other videos from any source.
func (repairer *Repairer) computeFragments(ctx context.Context, view peer.View, batch []*task) rebuiltBatch {
	rebuilt := rebuiltBatch{ids: make([]videoid.ID, len(batch)), decoded: make([]*erasure.Stripe, len(batch))}
	sumTasks := make([]partialsum.Task, len(batch))
	for index, item := range batch {
		rebuilt.ids[index] = item.id
		sumTasks[index] = getSumTask(view, item)
	}
	rebuilt.summed = repairer.sums.Rebuild(ctx, view, sumTasks)
	var decodes sync.WaitGroup
	for index, item := range batch {
		sizeBytes := min(max(item.id.GetSizeBytes(), videoid.ChunkBytes), wire.MaxRangeChunks*videoid.ChunkBytes)
		if rebuilt.summed[index] != nil || repairer.decodedBytes.Acquire(ctx, sizeBytes) != nil {
			continue
		}
		repairer.decodedCount.Inc()
		decodes.Go(func() {
			defer repairer.decodedBytes.Release(sizeBytes)
			// After an error the stripe is nil, so the task fails and backs off.
			rebuilt.decoded[index], _ = repairer.Replicator.EncodeVideo(ctx, replicate.EncodeTask{ID: item.id, Slots: item.slots})
		})
	}
	decodes.Wait()
	return rebuilt
}

// writeFragments writes the fragment of each video that holder lacks. The fragments of its neighbors are a
// by-product: a neighbor that does not take one within the grace period repairs itself.
func (repairer *Repairer) writeFragments(ctx context.Context, view peer.View, holder clustermap.NodeIndex, batch []*task) []writeResult {
	for _, item := range batch {
		ownSlot, _ := view.FindSlot(item.id.GetGroup(), holder)
		item.slots &= repairer.Replicator.SelectPassSlots(replicate.EncodeTask{ID: item.id, Slots: item.slots}, clustermap.SlotSet(0).With(ownSlot))
	}
	results := make([]writeResult, len(batch))
	releaseMemory, err := repairer.Replicator.ReserveFragmentMemory(ctx, countWrittenBytes(view.GetCodec, batch))
	if err != nil {
		return results
	}
	defer releaseMemory()
	rebuilt := repairer.computeFragments(ctx, view, batch)
	ownSlots, neighborSlots := make([]clustermap.SlotSet, len(batch)), make([]clustermap.SlotSet, len(batch))
	for index, item := range batch {
		if rebuilt.summed[index] != nil || rebuilt.decoded[index] != nil {
			ownSlot, _ := view.FindSlot(item.id.GetGroup(), holder)
			ownSlots[index] = ownSlots[index].With(ownSlot)
			neighborSlots[index] = selectTimelySlots(view, item.id.GetGroup(), item.slots.Without(ownSlot))
		}
	}
	putFragments := func(ctx context.Context, slots []clustermap.SlotSet) []clustermap.SlotSet {
		getSlots := func(index int) clustermap.SlotSet { return slots[index] }
		return repairer.Replicator.PutFragments(ctx, view, rebuilt.ids, getSlots, rebuilt.getFragment)
	}
	neighborCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var neighborStored []clustermap.SlotSet
	var neighborWrites sync.WaitGroup
	neighborWrites.Go(func() { neighborStored = putFragments(neighborCtx, neighborSlots) })
	startedAt := time.Now()
	ownStored := putFragments(ctx, ownSlots)
	defer time.AfterFunc(peer.GetGracePeriod(startedAt), cancel).Stop()
	neighborWrites.Wait()
	for index, id := range rebuilt.ids {
		for slot := range (neighborSlots[index] &^ neighborStored[index]).All() {
			if neighborCtx.Err() != nil {
				view.RecordStatus(view.GetNode(id.GetGroup(), slot), wire.StatusStalled)
			}
		}
		if ownStored[index] != ownSlots[index] { // Uncommitted disks store a fragment without acknowledging it.
			entry, _ := repairer.Local.Blobs.GetEntry(id)
			ownStored[index] = ownSlots[index] & clustermap.SlotSet(entry.Fragments)
		}
		results[index] = writeResult{stored: ownStored[index] | neighborStored[index], isRejected: ownStored[index] != ownSlots[index]}
	}
	return results
}
