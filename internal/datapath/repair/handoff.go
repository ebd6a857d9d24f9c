package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const maxConcurrentHandoffs = 8

// handoff moves the misplaced records of one group to their holders. A record is dropped only on
// acknowledgements that arrived under an unexpired lease, and only while the group's slot list is that
// of view. If a batch outlasts its lease, the holders confirm under a new one that they still have its records.
type handoff struct {
	*Repairer
	view    peer.View
	group   uint32
	ownSlot int // Or noSlot.
	// failedSlots are those whose holders have failed a whole batch. They get no more in this round.
	failedSlots clustermap.SlotSet
}

func (repairer *Repairer) runHandoff(ctx context.Context) {
	for timeout := time.Hour; repairer.handoffTrigger.Wait(ctx, timeout); {
		timeout = time.Hour
		if !repairer.handOffAll(ctx) {
			timeout = retryDelay
		}
	}
}

// handOffAll runs one round, and reports whether every move that this node takes part in is finished.
func (repairer *Repairer) handOffAll(ctx context.Context) (isFinished bool) {
	view := repairer.Network.GetView()
	observation := repairer.Local.Groups.StartObservation(view)
	groups := repairer.listGroups(view)
	isEmptied := make([]bool, len(groups))
	var handoffs errgroup.Group
	handoffs.SetLimit(maxConcurrentHandoffs)
	for index, group := range groups {
		handoff := &handoff{Repairer: repairer, view: view, group: group, ownSlot: noSlot}
		if slot, isHolder := view.FindSlot(group, view.Self); isHolder {
			handoff.ownSlot = slot
		}
		handoffs.Go(func() error {
			isEmptied[index] = handoff.isNewHolderSynced(ctx) && handoff.moveRecords(ctx) &&
				!handoff.mayFailedVolumeHaveLastReplica(ctx) && !handoff.isNeededForListings(ctx)
			return nil
		})
	}
	_ = handoffs.Wait() // Each outcome is in isEmptied.
	var cleanGroups []uint32
	var ends []placement.MoveEnd
	for index, group := range groups {
		if !isEmptied[index] {
			continue
		}
		cleanGroups = append(cleanGroups, group)
		for slot, holders := range view.Groups[group].Slots {
			if holders.Previous == view.Self {
				ends = append(ends, placement.MoveEnd{Group: group, Slot: slot, Version: view.Groups[group].Version})
			}
		}
	}
	observation.MarkClean(cleanGroups)
	repairer.reportEnds(&repairer.emptyEnds, ends)
	return len(cleanGroups) == len(groups)
}

// isNewHolderSynced reports false while this node's slot is moving to a node that has not pulled the
// group's tombstones. That node does not serve what it is handed, and after the loss of a region plus
// two machines it could not reach a tombstone quorum without this node's records. The same holds after its restart, unless it
// has saved its state.
func (handoff *handoff) isNewHolderSynced(ctx context.Context) bool {
	isSynced := func(summary wire.Summary) bool { return summary.IsSynced }
	return handoff.checkNewHolder(ctx, handoff.view.GetAllSlots(handoff.group), isSynced)
}

// isNeededForListings reports whether this node's candidate slot is moving to a node that has not compared its videos yet.
// The two together count toward a listing. Alone, the new holder would need a quorum for that comparison, which the loss of
// a region plus two machines prevents.
func (handoff *handoff) isNeededForListings(ctx context.Context) bool {
	isComplete := func(summary wire.Summary) bool { return !summary.LacksVideos }
	if handoff.checkNewHolder(ctx, handoff.view.GetCandidateSlots(handoff.group), isComplete) {
		return false
	}
	// A listing counts this node even if it cannot save its state, as on a full disk.
	summary, _, err := handoff.fetchSummary(ctx, handoff.view.Self)
	return err != nil || HasAllVideos(summary)
}

// checkNewHolder reports whether the node to which this node's slot is moving has saved its state, and has a current
// summary that is accepted. It reports true unless that slot is one of slots.
func (handoff *handoff) checkNewHolder(ctx context.Context, slots clustermap.SlotSet, isAccepted func(wire.Summary) bool) bool {
	for slot, holders := range handoff.view.Groups[handoff.group].Slots {
		if holders.Previous == handoff.view.Self && slots.Has(slot) {
			summary, hasUnsavedState, err := handoff.fetchSummary(ctx, holders.Node)
			return err == nil && !hasUnsavedState && isAccepted(summary) && !summary.IsStale
		}
	}
	return true
}

// fetchSummary returns the summary that node has of the group.
func (handoff *handoff) fetchSummary(ctx context.Context, node clustermap.NodeIndex,
) (summary wire.Summary, hasUnsavedState bool, err error) {
	request := &wire.SummarizeRequest{Groups: []uint32{handoff.group}}
	response, err := peer.Call(ctx, handoff.view, node, wire.Summarize, request, peer.Options{Timeout: callTimeout})
	if err != nil {
		return wire.Summary{}, false, err
	}
	if len(response.Summaries) != 1 {
		return wire.Summary{}, false, fmt.Errorf("fetch summary: summaryCount=%d, expected 1", len(response.Summaries))
	}
	return response.Summaries[0], response.HasUnsavedState, nil
}

// mayFailedVolumeHaveLastReplica reports whether this node's candidate slot is moving away, and a video may exist only on a volume
// that it cannot hand off. See groupScan.mayPreviousHolderHaveLastReplica.
func (handoff *handoff) mayFailedVolumeHaveLastReplica(ctx context.Context) bool {
	view := handoff.view
	candidates := view.GetHolders(handoff.group, view.GetCandidateSlots(handoff.group))
	if handoff.ownSlot != noSlot || !slices.Contains(candidates, view.Self) || !handoff.Local.HasFailedVolume() {
		return false
	}
	groupsByNode := map[clustermap.NodeIndex][]uint32{}
	for _, node := range candidates {
		groupsByNode[node] = []uint32{handoff.group}
	}
	summaries := map[clustermap.NodeIndex]wire.Summary{}
	for node, fetched := range peer.FetchSummaries(ctx, view, groupsByNode, time.Now(), peer.Options{Timeout: callTimeout}) {
		if fetched[0].IsStale {
			return true
		}
		summaries[node] = handoff.discountOldDisk(answer{node: node, summary: fetched[0]})
		if HasVideoQuorum(view.Map, handoff.group, summaries) {
			return false
		}
	}
	return true
}

// cutHandoffBatch returns a prefix of items, and the rest. A handoff is charged after its transfer, so the concurrent
// batches together write at most one burst of the limiter, unless they are single records.
func cutHandoffBatch[Item any](handoff *handoff, kind blobstore.Kind, items []Item, getID func(Item) videoid.ID) (batch, rest []Item) {
	batch, rest = replicate.CutBatch(items, getID)
	var writtenBytes int64
	for index, item := range batch {
		writtenBytes += getRecordBytes(handoff.view.GetCodec, &task{id: getID(item), kind: kind})
		if index > 0 && writtenBytes > int64(handoff.limiter.Load().Burst()/maxConcurrentHandoffs) {
			return items[:index], items[index:]
		}
	}
	return batch, rest
}

// moveRecords reports whether nothing is left that belongs elsewhere.
func (handoff *handoff) moveRecords(ctx context.Context) (isEmptied bool) {
	handoff.moveReplicas(ctx)
	if handoff.view.IsDemotionPaused {
		handoff.movePromotedReplicas(ctx)
	}
	// The group table follows a map only after its installation, so state may still be that of a former slot.
	state := handoff.Local.Groups.GetState(handoff.group)
	return state.IsClean && state.Slot == handoff.ownSlot || handoff.moveOtherRecords(ctx)
}

// moveOtherRecords scans the group, and reports whether nothing is left that belongs elsewhere.
func (handoff *handoff) moveOtherRecords(ctx context.Context) (isEmptied bool) {
	isEmptied = true
	for after := (videoid.ID{}); ctx.Err() == nil; {
		entries, err := handoff.Local.Blobs.ListEntries(handoff.group, after, replicate.MaxBatchCount)
		if err != nil || len(entries) == 0 {
			return isEmptied && err == nil
		}
		after = entries[len(entries)-1].ID
		isEmptied = handoff.moveEntries(ctx, entries) && isEmptied
	}
	return false
}

// moveEntries moves the misplaced fragments, commit markers and tombstones of entries, and reports
// whether no misplaced record of any kind is left.
func (handoff *handoff) moveEntries(ctx context.Context, entries []blobstore.Entry) (isEmptied bool) {
	misplaced := findMisplacedRecords(handoff.view.Map, handoff.group, handoff.ownSlot, entries)
	areFragmentsMoved := handoff.moveFragments(ctx, misplaced.fragments)
	areMarkersMoved := handoff.moveMarkers(ctx, wire.PutCommitMarkers, blobstore.KindCommitMarker, misplaced.markerIDs)
	areTombstonesMoved := handoff.moveMarkers(ctx, wire.PutTombstones, blobstore.KindTombstone, misplaced.tombstoneIDs)
	return areFragmentsMoved && areMarkersMoved && areTombstonesMoved && !misplaced.hasReplica
}

// moveMarkers drops commit markers or tombstones once the candidates that have acknowledged them satisfy
// the durability rule, and reports whether all are gone.
func (handoff *handoff) moveMarkers(ctx context.Context, method wire.Method[wire.IDList, wire.StatusList], kind blobstore.Kind, ids []videoid.ID) (areMoved bool) {
	view := handoff.view
	isDurable := func(slots clustermap.SlotSet) bool { return view.AreReplicasDurable(handoff.group, slots) }
	candidates := view.SkipStalled(handoff.group, view.GetResponsiveSlots(handoff.group, view.GetCandidateSlots(handoff.group)), isDurable)
	if len(ids) == 0 || !isDurable(candidates) {
		return len(ids) == 0
	}
	batch := peer.Batch[wire.IDList, wire.StatusList, wire.Status]{
		Method: method, IDs: ids, GetSlots: peer.SelectEach(candidates), BuildRequest: peer.BuildIDList, GetResults: peer.GetStatuses,
	}
	lease, stored := handoff.Local.IssueLease(), make([]clustermap.SlotSet, len(ids))
	for target, status := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		// A tombstone supersedes a commit marker.
		if status == wire.StatusOK || status == wire.StatusDeleted {
			stored[target.Index] = stored[target.Index].With(target.Slot)
		}
	}
	var keys []blobstore.Key
	for index, id := range ids {
		if view.AreReplicasDurable(handoff.group, stored[index]) {
			keys = append(keys, blobstore.Key{ID: id, Kind: kind})
		}
	}
	return handoff.dropRecords(ctx, lease, keys) && len(keys) == len(ids)
}

func (handoff *handoff) dropRecords(ctx context.Context, lease uint64, keys []blobstore.Key) (isDropped bool) {
	if len(keys) == 0 {
		return true
	}
	// The new holder may have been replaced since the round began, and then knows no newer map than this node.
	if !handoff.isNewHolderSynced(ctx) || handoff.Local.DropHandedOff(lease, handoff.group, keys, handoff.view.Epoch) != nil {
		return false
	}
	handoff.handedOffCount.Add(float64(len(keys)))
	return true
}
