package repair

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/partialsum"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A decode in a region that has lost its fragments draws 15 of them over its two links to write 9. A node of another
// region, the delegate, draws 6 over the third link and sends the 9. The total is the same, but three links share it.

// maxDelegatedBytes bounds the fragments that a node holds for other regions.
const maxDelegatedBytes = 128 << 20

// rebuildFragments writes this node's fragment of each video. It rebuilds those itself that no delegate has written.
func (repairer *Repairer) rebuildFragments(ctx context.Context, view peer.View, batch []*task) []writeResult {
	results := make([]writeResult, len(batch))
	var remaining []*task
	var remainingIndexes []int
	for index, stored := range repairer.delegateTasks(ctx, view, batch) {
		if results[index].stored = stored; !view.HoldsSlotIn(batch[index].id.GetGroup(), stored) {
			batch[index].slots &^= stored
			remaining, remainingIndexes = append(remaining, batch[index]), append(remainingIndexes, index)
		}
	}
	for position, result := range repairer.writeFragments(ctx, view, view.Self, remaining) {
		result.stored |= results[remainingIndexes[position]].stored
		results[remainingIndexes[position]] = result
	}
	return results
}

// shouldDelegate reports whether both other regions have their fragments of a video that would be decoded without a
// source in this region.
func shouldDelegate(view peer.View, item *task) bool {
	sumTask, group := getSumTask(view, item), item.id.GetGroup()
	return view.AllowsFormat(clustermap.FormatVersion4) && item.slots.Count() > view.GetWidth(group)/2 &&
		(sumTask.Sources&^view.GetRegionSlots(group, view.Region)).Count() >= view.GetDataFragmentCount(group) &&
		!partialsum.IsUseful(view, sumTask) && countWrittenBytes(view.GetCodec, []*task{item}) <= maxDelegatedBytes
}

// delegateTasks returns the slots of each task that a delegate has written.
func (repairer *Repairer) delegateTasks(ctx context.Context, view peer.View, batch []*task) (stored []clustermap.SlotSet) {
	stored = make([]clustermap.SlotSet, len(batch))
	var request wire.RebuildRequest
	var indexes []int
	for index, item := range batch {
		if shouldDelegate(view, item) {
			request.Tasks, indexes = append(request.Tasks, wire.RebuildTask{ID: item.id, Slots: item.slots}), append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return stored
	}
	delegate := partialsum.ChooseRelay(view, (view.Region+1+rand.N(clustermap.RegionCount-1))%clustermap.RegionCount)
	if delegate == clustermap.NoNode {
		return stored
	}
	if response, err := peer.Call(ctx, view, delegate, wire.RebuildFragments, &request, replicate.GetBulkOptions()); err == nil && len(response.Stored) == len(indexes) {
		for position, index := range indexes {
			entry, _ := repairer.Local.Blobs.GetEntry(batch[index].id) // Uncommitted disks store a fragment without acknowledging it.
			ownSlot, _ := view.FindSlot(batch[index].id.GetGroup(), view.Self)
			stored[index] = (response.Stored[position] | clustermap.SlotSet(entry.Fragments&(1<<ownSlot))) & batch[index].slots
		}
	}
	return stored
}

func (repairer *Repairer) handleRebuildFragments(ctx context.Context, origin peer.Origin, request *wire.RebuildRequest) (*wire.RebuildResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, replicate.GetBulkOptions().Timeout)
	defer cancel()
	view := repairer.Network.GetView()
	holder, _ := view.FindNode(origin.Name)
	batch := make([]*task, len(request.Tasks))
	var sizeBytes int64
	for index, requested := range request.Tasks {
		group := requested.ID.GetGroup()
		if !view.HasGroup(group) || !view.IsUnchangedSince(group, origin.Epoch) {
			return nil, fmt.Errorf("rebuild fragments: group=%d epoch=%d: %w", group, origin.Epoch, wire.ErrStale)
		}
		if slot, isHolder := view.FindSlot(group, holder); !isHolder || !requested.Slots.Has(slot) || requested.Slots&^view.GetAllSlots(group) != 0 {
			return nil, fmt.Errorf("rebuild fragments: group=%d slots=%b: expected slots of the group, with that of caller=%s", group, requested.Slots, origin.Name)
		}
		batch[index] = &task{id: requested.ID, kind: blobstore.KindFragment, slots: requested.Slots}
		sizeBytes += requested.ID.GetSizeBytes()
	}
	reservedBytes := min(countWrittenBytes(view.GetCodec, batch), maxDelegatedBytes)
	if err := repairer.delegatedBytes.Acquire(ctx, reservedBytes); err != nil {
		return nil, err
	}
	defer repairer.delegatedBytes.Release(reservedBytes)
	repairer.Pacer.Wait(ctx, len(batch), sizeBytes)
	response := &wire.RebuildResponse{}
	for _, result := range repairer.writeFragments(ctx, view, holder, batch) {
		response.Stored = append(response.Stored, result.stored)
	}
	return response, nil
}
