package promotion

import (
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// restoreInterval is the period at which a primary compares its pins with its replicas. That needs no message.
const restoreInterval = 5 * time.Second

// restorePinnedReplicas queues the promotion of each pinned, committed video of which this node is a primary and has no
// replica. Repair restores the replicas of the other videos, and the commit markers. The next call repeats what fails.
func (promoter *Promoter) restorePinnedReplicas() {
	view := promoter.Network.GetView()
	now := time.Now()
	var ids []videoid.ID
	for _, group := range view.GetNodeGroups(view.Self) {
		if !view.HoldsSlotIn(group, view.GetPrimarySlots(group)) || !promoter.Local.Groups.IsReady(group) {
			continue
		}
		if isHandoffRunning(view, group) {
			continue
		}
		if keys := promoter.Pins.SelectKeys(group, func(entry pin.Entry) bool { return entry.IsActive(now) }); len(keys) > 0 {
			groupIDs, err := promoter.listMissingReplicas(group, keys)
			promoter.Failures.RecordFailure(failurelog.Promotion, err)
			ids = append(ids, groupIDs...)
		}
	}
	// Each charge waits behind a batch of repair, so one charge per video would restore about three videos per second.
	for len(ids) > 0 {
		count, sizeBytes := measureChargedBatch(ids)
		promoter.WaitForRepairBudget(promoter.ctx, sizeBytes)
		for _, id := range ids[:count] {
			promoter.promotions.add(promoter.ctx, id, func() { promoter.restorePinnedReplica(id) })
		}
		ids = ids[count:]
	}
}

// measureChargedBatch returns the length and the video bytes of the shortest prefix of ids that has minHandoffBatchBytes, or of all ids.
func measureChargedBatch(ids []videoid.ID) (count int, sizeBytes int64) {
	for ; count < len(ids) && sizeBytes < minHandoffBatchBytes; count++ {
		sizeBytes += ids[count].GetSizeBytes()
	}
	return count, sizeBytes
}

// isHandoffRunning reports whether the previous holder of this node's slot can send its replicas, at the repair rate.
func isHandoffRunning(view peer.View, group uint32) bool {
	slot, _ := view.FindSlot(group, view.Self)
	previous := view.Groups[group].Slots[slot].Previous
	return previous != clustermap.NoNode && view.Nodes[previous].State.IsServing() &&
		view.GetHealth(previous) <= health.Suspect
}

// listMissingReplicas also ends the pins of deleted videos. With an error it returns the IDs of the earlier buckets.
func (promoter *Promoter) listMissingReplicas(group uint32, pinnedKeys []pin.Key) (ids []videoid.ID, err error) {
	hasReplica := map[uint64]bool{}
	promoter.Local.VisitReplicas(group, func(replica localstore.Replica) { hasReplica[replica.ID.GetHash()] = true })
	var isListed [videoid.BucketCount]bool
	for _, key := range pinnedKeys {
		isListed[key.Bucket] = isListed[key.Bucket] || !hasReplica[key.Hash]
	}
	for bucket := range isListed {
		if !isListed[bucket] {
			continue
		}
		entries, err := promoter.Local.Blobs.ListBucket(group, bucket)
		if err != nil {
			return ids, fmt.Errorf("find pinned videos: group=%d bucket=%d: %w", group, bucket, err)
		}
		for _, entry := range entries {
			switch {
			case entry.HasReplica || !promoter.Pins.IsPinned(entry.ID):
			case entry.IsDeleted:
				promoter.Pins.EndPins(entry.ID)
			case entry.IsCommitted:
				ids = append(ids, entry.ID)
			}
		}
	}
	return ids, nil
}

func (promoter *Promoter) restorePinnedReplica(id videoid.ID) {
	view := promoter.Network.GetView()
	// A demotion or a move of the slot may have overtaken the queue.
	if promoter.Pins.IsPinned(id) && view.HoldsSlotIn(id.GetGroup(), view.GetPrimarySlots(id.GetGroup())) {
		promoter.restoreReplicas(promoter.ctx, []videoid.ID{id}, make([]error, 1))
	}
}
