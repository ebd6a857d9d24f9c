package policy

import "time"

const (
	// maxPrefetchBytes is the longest prefix that feeds fetch of videos that may never be watched.
	maxPrefetchBytes = 1 << 20
	// maxPrefetchShare shortens that prefix for a video below 1.75 MB.
	maxPrefetchShare = 0.6
	// prefetchViews is what the prefix counts for. It accrues over the first quarter, a chunk of a
	// real-size video, so that prefetches of any length count alike, and a probe of two bytes does not.
	prefetchViews = 1.0 / 32
)

// ComputeViews returns the share of a view that serving the bytes from start to end counts for. A whole
// video is 1, and the values of adjacent ranges add up, so a view has the same heat in any number of requests.
func ComputeViews(sizeBytes, start, end int64) float64 {
	size := float64(sizeBytes)
	prefetchBytes := min(maxPrefetchBytes, maxPrefetchShare*size)
	sumUpTo := func(offset float64) float64 {
		return prefetchViews*min(1, 4*offset/prefetchBytes) + (1-prefetchViews)*max(0, offset-prefetchBytes)/(size-prefetchBytes)
	}
	return sumUpTo(float64(end)) - sumUpTo(float64(start))
}

// GetReportInterval returns how often gateways report views. A report takes up to three intervals
// to arrive, which must stay below maxResidenceTime.
func GetReportInterval(halfLife time.Duration) time.Duration {
	return min(max(halfLife/2, 10*time.Millisecond), time.Second)
}
