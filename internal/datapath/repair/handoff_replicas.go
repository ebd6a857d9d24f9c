package repair

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// moveReplicas drops this node's replicas of over-replicated hot videos. Only a node that is not an
// acting primary drops, under the rule of canDropReplica. Demotion releases the replicas of committed videos instead.
func (handoff *handoff) moveReplicas(ctx context.Context) {
	view, group := handoff.view, handoff.group
	if view.IsActingPrimary(group) {
		return
	}
	var ids []videoid.ID
	handoff.Local.VisitReplicas(group, func(replica localstore.Replica) {
		if !replica.IsCommitted && !localstore.IsInFlight(replica.ID, time.Now()) {
			ids = append(ids, replica.ID)
		}
	})
	required := getRequiredSlots(view.Map, group, view.Self)
	targets := view.SkipStalled(group, view.GetResponsiveSlots(group, view.GetPrimarySlots(group)|required),
		func(slots clustermap.SlotSet) bool { return canDropReplica(view.Map, group, slots, required) })
	if len(ids) == 0 || !canDropReplica(view.Map, group, targets, required) {
		return
	}
	if view.HoldsSlotIn(group, view.GetCandidateSlots(group)) { // No move waits for this node.
		ids = excludeDemotingVideos(ctx, view, ids)
	}
	thirdCandidates := view.GetResponsiveSlots(group, view.GetCandidateSlots(group)&^view.GetPrimarySlots(group)&^required)
	for len(ids) > 0 && ctx.Err() == nil {
		var batch []videoid.ID
		batch, ids = cutHandoffBatch(handoff, blobstore.KindReplica, ids, func(id videoid.ID) videoid.ID { return id })
		lease := handoff.Local.IssueLease()
		var keys []blobstore.Key
		var movedBytes int64
		storedByVideo := handoff.restoreOnTargets(ctx, targets, batch)
		handoff.restoreOnThirdCandidates(ctx, thirdCandidates, required, batch, storedByVideo)
		if !handoff.Local.IsLeaseFresh(lease) {
			lease = handoff.Local.IssueLease()
			getStored := func(index int) clustermap.SlotSet { return storedByVideo[index] }
			for index, confirmed := range peer.InspectRecords(ctx, view, batch, getStored, false, peer.Options{Timeout: callTimeout}) {
				storedByVideo[index] &= confirmed.Replicas
			}
		}
		for index, stored := range storedByVideo {
			if canDropReplica(view.Map, group, stored, required) {
				keys, movedBytes = append(keys, localstore.GetReplicaKey(batch[index])), movedBytes+batch[index].GetSizeBytes()
			}
		}
		handoff.dropRecords(ctx, lease, keys)
		handoff.chargeBatch(ctx, movedBytes)
		if !canDropReplica(view.Map, group, (targets|thirdCandidates)&^handoff.failedSlots, required) {
			return
		}
	}
}

// restoreOnThirdCandidates adds their acknowledgements to storedByVideo, for each video whose drop depends on them.
func (handoff *handoff) restoreOnThirdCandidates(
	ctx context.Context, thirdCandidates, required clustermap.SlotSet, ids []videoid.ID, storedByVideo []clustermap.SlotSet,
) {
	canDrop := func(stored clustermap.SlotSet) bool {
		return canDropReplica(handoff.view.Map, handoff.group, stored, required)
	}
	var selectedIDs []videoid.ID
	var indexes []int
	for index, stored := range storedByVideo {
		if !canDrop(stored) && canDrop(stored|thirdCandidates) {
			selectedIDs, indexes = append(selectedIDs, ids[index]), append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return
	}
	for position, stored := range handoff.restoreOnTargets(ctx, thirdCandidates, selectedIDs) {
		storedByVideo[indexes[position]] |= stored
	}
}

// movePromotedReplicas does the part of a paused demotion that a move waits for. A node that is no candidate releases
// its replicas of committed videos, but only once the new holder of its primary slot, or else each primary of its region,
// has one, so no video leaves the fast tier.
func (handoff *handoff) movePromotedReplicas(ctx context.Context) {
	view, group := handoff.view, handoff.group
	if view.HoldsSlotIn(group, view.GetCandidateSlots(group)) {
		return
	}
	var ids []videoid.ID
	handoff.Local.VisitReplicas(group, func(replica localstore.Replica) {
		if replica.IsCommitted {
			ids = append(ids, replica.ID)
		}
	})
	responsive := view.GetResponsiveSlots(group, view.GetAllSlots(group))
	required := getRequiredSlots(view.Map, group, view.Self)
	if required&view.GetPrimarySlots(group) == 0 { // Only primaries take promoted replicas.
		required = view.GetPrimarySlots(group)
	}
	required &= view.GetRegionSlots(group, view.Region)
	isDurable := func(_ int, acknowledged, _ clustermap.SlotSet) bool { return view.IsStripeDurable(group, acknowledged) }
	for len(ids) > 0 && ctx.Err() == nil && view.IsStripeDurable(group, responsive) {
		var batch []videoid.ID
		batch, ids = cutHandoffBatch(handoff, blobstore.KindReplica, ids, func(id videoid.ID) videoid.ID { return id })
		stored := make([]clustermap.SlotSet, len(batch))
		request := wire.RestoreRequest{IDs: batch, Source: view.Self, IsPromotion: true, DemotionVersions: handoff.Pins.GetDemotionVersions(batch...)}
		for target, status := range peer.RestoreReplicas(ctx, view, required, request, replicate.GetBulkOptions()) {
			if status == wire.StatusOK || status == wire.StatusSuperseded { // This node has missed a demotion.
				stored[target.Index] = stored[target.Index].With(target.Slot)
			}
		}
		lease := handoff.Local.IssueLease()
		var verified []wire.VerifiedFragments
		var movedBytes int64
		for index, locations := range peer.InspectRecordsUntilSufficient(ctx, view, batch, peer.SelectEach(responsive), isDurable, true, replicate.GetBulkOptions()) {
			if stored[index] == required {
				verified = append(verified, wire.VerifiedFragments{ID: batch[index], Slots: locations.Fragments})
				movedBytes += batch[index].GetSizeBytes()
			}
		}
		handoff.Local.ReleaseReplicas(lease, verified, view.Epoch) // The next round finds each replica that remains.
		handoff.chargeBatch(ctx, movedBytes)
	}
}

// restoreOnTargets returns the targets that acknowledged a replica of each video. It stores the
// commit markers and tombstones that they report instead.
func (handoff *handoff) restoreOnTargets(ctx context.Context, targets clustermap.SlotSet, ids []videoid.ID) []clustermap.SlotSet {
	stored, failed := make([]clustermap.SlotSet, len(ids)), targets&^handoff.failedSlots
	var committedIDs, deletedIDs []videoid.ID
	request := wire.RestoreRequest{IDs: ids, Source: handoff.view.Self}
	for target, status := range peer.RestoreReplicas(ctx, handoff.view, failed, request, replicate.GetBulkOptions()) {
		switch status {
		case wire.StatusOK:
			stored[target.Index] = stored[target.Index].With(target.Slot)
		case wire.StatusCommitted:
			committedIDs = append(committedIDs, ids[target.Index])
		case wire.StatusDeleted:
			deletedIDs = append(deletedIDs, ids[target.Index])
		default:
			continue
		}
		failed = failed.Without(target.Slot)
	}
	handoff.failedSlots |= failed
	handoff.Local.PutCommitMarkers(committedIDs)
	handoff.Local.PutTombstones(deletedIDs)
	return stored
}
