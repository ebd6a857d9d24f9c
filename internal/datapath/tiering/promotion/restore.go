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
	for _, group := range view.GetNodeGroups(view.Self) {
		if !view.HoldsSlotIn(group, view.GetPrimarySlots(group)) || !promoter.Local.Groups.IsReady(group) {
			continue
		}
		if isHandoffRunning(view, group) {
			continue
		}
		if keys := promoter.Pins.SelectKeys(group, func(entry pin.Entry) bool { return entry.IsActive(now) }); len(keys) > 0 {
			promoter.Failures.RecordFailure(failurelog.Promotion, promoter.restoreGroup(group, keys))
		}
	}
}

// isHandoffRunning reports whether the previous holder of this node's slot can send its replicas, at the repair rate.
func isHandoffRunning(view peer.View, group uint32) bool {
	slot, _ := view.FindSlot(group, view.Self)
	previous := view.Groups[group].Slots[slot].Previous
	return previous != clustermap.NoNode && view.Nodes[previous].State.IsServing() &&
		view.GetHealth(previous) <= health.Suspect
}

func (promoter *Promoter) restoreGroup(group uint32, pinnedKeys []pin.Key) error {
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
			return fmt.Errorf("find pinned videos: group=%d bucket=%d: %w", group, bucket, err)
		}
		for _, entry := range entries {
			switch {
			case entry.HasReplica || !promoter.Pins.IsPinned(entry.ID):
			case entry.IsDeleted:
				promoter.Pins.EndPins(entry.ID)
			case entry.IsCommitted:
				promoter.WaitForRepairBudget(promoter.ctx, entry.ID.GetSizeBytes())
				promoter.promotions.add(promoter.ctx, entry.ID, func() { promoter.restorePinnedReplica(entry.ID) })
			}
		}
	}
	return nil
}

func (promoter *Promoter) restorePinnedReplica(id videoid.ID) {
	if promoter.Pins.IsPinned(id) { // A demotion may have overtaken the queue.
		promoter.restoreReplicas(promoter.ctx, []videoid.ID{id}, make([]error, 1))
	}
}
