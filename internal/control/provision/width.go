package provision

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// StripeLayout describes the stripe width of a new cluster and its consequences.
type StripeLayout struct {
	Width int `json:"stripe_width"`
	// StorageRatio is the stored bytes per byte of a cold video.
	StorageRatio float64 `json:"storage_ratio"`
	// SpareMachineCount is the number of machines beyond Width in the smallest region.
	SpareMachineCount int `json:"spare_machines"`
}

// chooseStripeWidth returns the widest stripe, which stores the fewest bytes, that fits every region
// and does not exceed the default. If none fits, it returns the minimum, for which CreateMap names the cause.
func chooseStripeWidth(cluster placement.ClusterSpec) int {
	return max(clustermap.MinWidth, min(countMachinesOfSmallestRegion(cluster), config.Default().Stripe.Width))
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
		StorageRatio:      float64(clustermap.RegionCount*clusterMap.UploadWidth) / float64(clustermap.CountDataFragments(clusterMap.UploadWidth)),
		SpareMachineCount: countMachinesOfSmallestRegion(cluster) - clusterMap.UploadWidth,
	}
}
