package status

import "github.com/coralreel/coralreel/internal/core/clustermap"

// computeStorageRatio returns Cluster.StorageRatio, or 0 without videos.
func computeStorageRatio(clusterMap *clustermap.Map, totals Report) float64 {
	videoBytes := float64(totals.StripedVideoBytes)
	if !clusterMap.AllowsFormat(clustermap.FormatVersion2) { // Release 0.4.0 reports none, and has one width.
		videoBytes = float64(totals.FragmentBytes) / clustermap.ComputeCodeRatio(clusterMap.UploadWidth)
	}
	videoBytes += float64(totals.HotReplicaBytes) / (clustermap.RegionCount * clustermap.PrimaryCount)
	if videoBytes == 0 {
		return 0
	}
	return float64(totals.FastBytes+totals.CapacityBytes) / videoBytes
}
