package status

import "github.com/coralreel/coralreel/internal/core/clustermap"

// computeStorageRatio returns Cluster.StorageRatio, or 0 without videos.
func computeStorageRatio(totals Report) float64 {
	videoBytes := float64(totals.StripedVideoBytes) + float64(totals.HotReplicaBytes)/(clustermap.RegionCount*clustermap.PrimaryCount)
	if videoBytes == 0 {
		return 0
	}
	return float64(totals.FastBytes+totals.CapacityBytes) / videoBytes
}
