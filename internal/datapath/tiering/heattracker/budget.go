package heattracker

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// fastTierBudget is the share of the fast disks that the policy fills. The rest absorbs bursts.
const fastTierBudget = 0.8

// computeBudgetBytes returns the bytes that this node's replicas may take.
//
// A node's share of the library is one fragment's part of each striped video that it holds, and one replica's part of
// each other one. The shares add up to the library, so if every node keeps MaxStorageRatio, the cluster does too.
func (tracker *Tracker) computeBudgetBytes(usage blobstore.Usage) int64 {
	diskBudgetBytes := int64(fastTierBudget * float64(usage.Fast.LimitBytes))
	if tracker.MaxStorageRatio == 0 {
		return diskBudgetBytes
	}
	const replicaCount = clustermap.RegionCount * clustermap.PrimaryCount
	videoBytes := tracker.EstimateStripedVideoBytes(usage) + tracker.sumUnstripedReplicaBytes()/replicaCount
	// Dead records on the fast disks do not count, because each release would then lower the budget further.
	otherBytes := usage.Capacity.AllocatedBytes + usage.Fast.LiveBytes - usage.ReplicaBytes
	return min(diskBudgetBytes, policy.ComputeRatioBudget(tracker.MaxStorageRatio, videoBytes, otherBytes))
}

func (tracker *Tracker) sumUnstripedReplicaBytes() (sizeBytes int64) {
	for _, group := range tracker.Local.ListReplicaGroups() {
		tracker.Local.VisitReplicas(group, func(replica localstore.Replica) {
			if !replica.IsCommitted {
				sizeBytes += replica.ID.GetSizeBytes()
			}
		})
	}
	return sizeBytes
}
