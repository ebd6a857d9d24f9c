package provision

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// StripeLayout describes the stripe width of a new cluster and its consequences.
type StripeLayout struct {
	Width int `json:"stripe_width"`
	// StorageRatio is the stored bytes per byte of a cold video.
	StorageRatio float64 `json:"storage_ratio"`
	// SpareMachineCount is the number of machines beyond Width in the smallest region.
	SpareMachineCount int `json:"spare_machines"`
}

func countMachinesOfSmallestRegion(cluster placement.ClusterSpec) int {
	minMachineCount := len(cluster.Nodes)
	for _, region := range cluster.Regions {
		machines := map[string]struct{}{}
		for _, node := range cluster.Nodes {
			if node.Region == region {
				machines[node.Machine] = struct{}{}
			}
		}
		minMachineCount = min(minMachineCount, len(machines))
	}
	return minMachineCount
}

func describeStripeLayout(cluster placement.ClusterSpec, clusterMap *clustermap.Map) StripeLayout {
	return StripeLayout{
		Width:             clusterMap.UploadWidth,
		StorageRatio:      clustermap.ComputeCodeRatio(clusterMap.UploadWidth),
		SpareMachineCount: countMachinesOfSmallestRegion(cluster) - clusterMap.UploadWidth,
	}
}
