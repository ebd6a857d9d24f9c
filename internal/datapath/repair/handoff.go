package repair

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	maxConcurrentHandoffs = 8
	// fragmentCostBytes is lower than minRecordCostBytes, because a handoff decodes nothing.
	fragmentCostBytes = 8 << 10
)

// handoff moves the records of one group that do not belong on this node to their holders. Each is
// dropped only on recent acknowledgements under view, and only while view's slot list is current. A
// batch that outlasts its lease is repeated, and then finds its records in place.
type handoff struct {
	*Repairer
	view  peer.View
	group uint32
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
	observation := repairer.Local.Groups.Observe(view)
	groups := repairer.listGroups(view)
	isEmptied := make([]bool, len(groups))
	forEach(ctx, groups, maxConcurrentHandoffs, func(index int, group uint32) {
		handoff := handoff{Repairer: repairer, view: view, group: group}
		handoff.moveReplicas(ctx)
		isEmptied[index] = repairer.Local.Groups.GetState(group).IsClean || handoff.isNewHolderSynced(ctx) && handoff.moveOtherRecords(ctx)
	})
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

// moveReplicas drops surplus replicas of hot videos, once the primaries alone are durable. Primaries
// never drop by this rule, so two nodes cannot drop on each other's word. The surplus replica of a
// committed video is released by the migrator instead.
func (handoff handoff) moveReplicas(ctx context.Context) {
	view, group := handoff.view, handoff.group
	primaries := view.GetResponsiveSlots(group, view.GetPrimarySlots())
	if view.IsActingPrimary(group) || !view.AreReplicasDurable(group, primaries) {
		return
	}
	var ids []videoid.ID
	handoff.Local.VisitReplicas(group, func(replica localstore.Replica) {
		if !replica.IsCommitted && !localstore.IsInFlight(replica.ID, time.Now()) {
			ids = append(ids, replica.ID)
		}
	})
	for len(ids) > 0 && ctx.Err() == nil {
		var batch, committedIDs, deletedIDs []videoid.ID
		batch, ids = replicate.CutBatch(ids, func(id videoid.ID) videoid.ID { return id })
		for _, id := range batch {
			handoff.waitForRateLimit(ctx, max(id.GetSizeBytes(), fragmentCostBytes))
		}
		lease, stored := handoff.Local.IssueLease(), make([]clustermap.SlotSet, len(batch))
		for target, status := range peer.RestoreReplicas(ctx, view, primaries, wire.RestoreRequest{IDs: batch, Source: view.Self}, replicate.GetBulkOptions()) {
			switch status {
			case wire.StatusOK:
				stored[target.Index] = stored[target.Index].With(target.Slot)
			case wire.StatusCommitted:
				committedIDs = append(committedIDs, batch[target.Index])
			case wire.StatusDeleted:
				deletedIDs = append(deletedIDs, batch[target.Index])
			default:
			}
		}
		handoff.Local.PutMarks(committedIDs)
		handoff.Local.PutTombstones(deletedIDs)
		var keys []blobstore.Key
		for index, id := range batch {
			if view.AreReplicasDurable(group, stored[index]) && primaries&view.GetRegionSlots(view.Region)&^stored[index] == 0 {
				keys = append(keys, localstore.GetReplicaKey(id))
			}
		}
		handoff.dropRecords(lease, keys)
	}
}

// isNewHolderSynced reports false while this node's slot is moving to a node that may not serve it
// yet. After a region plus two machines are lost, that node could not sync without this one.
func (handoff handoff) isNewHolderSynced(ctx context.Context) bool {
	view := handoff.view
	for _, holders := range view.Groups[handoff.group].Slots {
		if holders.Previous == view.Self {
			request := &wire.SummarizeRequest{Groups: []uint32{handoff.group}}
			response, err := peer.Call(ctx, view, holders.Node, wire.Summarize, request, peer.Options{Timeout: callTimeout})
			return err == nil && len(response.Summaries) == 1 && response.Summaries[0].IsSynced && !response.Summaries[0].IsStale
		}
	}
	return true
}

// moveOtherRecords scans the group, and reports whether nothing is left that belongs elsewhere.
func (handoff handoff) moveOtherRecords(ctx context.Context) (isEmptied bool) {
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

// moveEntries moves the fragments, marks and tombstones of entries that belong elsewhere, and
// reports whether no such record, and no such replica, is left.
func (handoff handoff) moveEntries(ctx context.Context, entries []blobstore.Entry) (isEmptied bool) {
	ownSlot, isHolder := handoff.view.FindSlot(handoff.group, handoff.view.Self)
	isCandidate := isHolder && handoff.view.GetCandidateSlots().Has(ownSlot)
	var fragments []blobstore.Key
	var markIDs, tombstoneIDs []videoid.ID
	hasStrayReplica := false
	for _, entry := range entries {
		for fragment := range clustermap.SlotSet(entry.Fragments).All() {
			if !isHolder || fragment != ownSlot {
				fragments = append(fragments, localstore.GetFragmentKey(entry.ID, fragment))
			}
		}
		switch {
		case entry.IsDeleted && !isHolder:
			tombstoneIDs = append(tombstoneIDs, entry.ID)
		case entry.HasReplica && !isCandidate:
			hasStrayReplica = true // Its mark stays too, because the release needs it.
		case entry.IsCommitted && !isCandidate:
			markIDs = append(markIDs, entry.ID)
		}
	}
	areFragmentsMoved := handoff.moveFragments(ctx, fragments)
	areMarksMoved := handoff.moveFlags(ctx, wire.PutMarks, blobstore.KindMark, markIDs)
	areTombstonesMoved := handoff.moveFlags(ctx, wire.PutTombstones, blobstore.KindTombstone, tombstoneIDs)
	return areFragmentsMoved && areMarksMoved && areTombstonesMoved && !hasStrayReplica
}

// moveFragments pushes fragments to the holders of their slots, and reports whether all are gone.
func (handoff handoff) moveFragments(ctx context.Context, keys []blobstore.Key) (areMoved bool) {
	view := handoff.view
	reachableKeys := slices.DeleteFunc(slices.Clone(keys), func(key blobstore.Key) bool {
		return int(key.Fragment) >= view.GetAllSlots().Count() || !view.IsResponsive(view.GetNode(handoff.group, int(key.Fragment)))
	})
	areMoved = len(reachableKeys) == len(keys)
	for len(reachableKeys) > 0 {
		var batch []blobstore.Key
		batch, reachableKeys = replicate.CutBatch(reachableKeys, func(key blobstore.Key) videoid.ID { return key.ID })
		areMoved = handoff.moveFragmentBatch(ctx, batch) && areMoved
	}
	return areMoved
}

func (handoff handoff) moveFragmentBatch(ctx context.Context, keys []blobstore.Key) (areMoved bool) {
	ids, payloads := make([]videoid.ID, len(keys)), make([][]byte, len(keys))
	for index, key := range keys {
		ids[index] = key.ID
	}
	getSlot := func(index int) clustermap.SlotSet { return clustermap.SlotSet(0).With(int(keys[index].Fragment)) }
	lease := handoff.Local.IssueLease()
	// The new holder may have rebuilt the fragment already, or know that the video is deleted.
	censuses := peer.Survey(ctx, handoff.view, ids, getSlot, true, replicate.GetBulkOptions())
	var deletedIDs []videoid.ID
	for index, census := range censuses {
		if census.IsDeleted {
			deletedIDs = append(deletedIDs, ids[index])
		} else if census.Answered != 0 && census.Fragments == 0 {
			payloads[index], _ = handoff.Local.ReadFragment(ids[index], int(keys[index].Fragment)) // If it is corrupt, repair rebuilds it.
			handoff.waitForRateLimit(ctx, max(int64(len(payloads[index])), fragmentCostBytes))
		}
	}
	handoff.Local.PutTombstones(deletedIDs)
	stored := handoff.Replicator.PutFragments(ctx, handoff.view, ids,
		func(index int) clustermap.SlotSet {
			if payloads[index] == nil {
				return 0
			}
			return getSlot(index)
		},
		func(target peer.Target) ([]byte, uint32) {
			return payloads[target.Index], erasure.ComputeChecksum(payloads[target.Index])
		})
	var movedKeys []blobstore.Key
	for index, key := range keys {
		// A node that returns from an outage may have the only copy of another fragment, and two would
		// then depend on one machine. If two do so here already, the drop costs nothing. In a cycle of
		// such nodes each receives its own fragment, so none waits for ever.
		mustWait := censuses[index].StrayFragments != 0 && !handoff.hasOwnFragment(key.ID)
		if stored[index]|censuses[index].Fragments != 0 && !mustWait {
			movedKeys = append(movedKeys, key)
		}
	}
	return handoff.dropRecords(lease, movedKeys) && len(movedKeys) == len(keys)
}

// hasOwnFragment reports whether this node holds a slot of the group, and the video's fragment for it.
func (handoff handoff) hasOwnFragment(id videoid.ID) bool {
	slot, isHolder := handoff.view.FindSlot(handoff.group, handoff.view.Self)
	entry, err := handoff.Local.GetEntry(id)
	return isHolder && err == nil && clustermap.SlotSet(entry.Fragments).Has(slot)
}

// moveFlags drops marks or tombstones once they are durable on the candidates, and reports whether
// all are gone.
func (handoff handoff) moveFlags(ctx context.Context, method wire.Method[wire.IDList, wire.StatusList], kind blobstore.Kind, ids []videoid.ID) (areMoved bool) {
	view := handoff.view
	if !view.AreReplicasDurable(handoff.group, view.GetResponsiveSlots(handoff.group, view.GetCandidateSlots())) {
		return len(ids) == 0
	}
	lease, stored := handoff.Local.IssueLease(), make([]clustermap.SlotSet, len(ids))
	for target, status := range peer.WriteFlags(ctx, view, method, ids, replicate.GetBulkOptions()) {
		// A tombstone supersedes a mark.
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
	return handoff.dropRecords(lease, keys) && len(keys) == len(ids)
}

func (handoff handoff) dropRecords(lease uint64, keys []blobstore.Key) (isDropped bool) {
	if len(keys) == 0 {
		return true
	}
	if handoff.Local.DropHandedOff(lease, handoff.group, keys, handoff.view.Epoch) != nil {
		return false
	}
	handoff.handedOffCount.Add(float64(len(keys)))
	return true
}
