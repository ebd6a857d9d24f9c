package visibility

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// Clocks holds what the voters of a prepare have said of the time.
type Clocks struct {
	// LatestUnixMillis is the latest of the regions' median clocks. A retention starts then.
	LatestUnixMillis int64
	// AgreedUnixMillis is a time that the median clocks of two regions have reached.
	AgreedUnixMillis int64
}

// ClockSamples holds the wall clocks of a prepare's voters in Unix milliseconds, by region.
type ClockSamples [clustermap.RegionCount][]int64

// ComputeClocks combines the samples of a durable set, which has two voters or more in at least two regions.
// The median of two is the earlier one, and a region's only voter starts no retention. So neither one machine nor one region
// that is behind shortens a retention, and neither ends one by being ahead. One machine that is ahead does not lengthen it.
func (samples ClockSamples) ComputeClocks() (clocks Clocks) {
	var medians [clustermap.RegionCount]int64
	for region, readings := range samples {
		if len(readings) > 0 {
			medians[region] = slices.Sorted(slices.Values(readings))[(len(readings)-1)/2]
		}
		if len(readings) > 1 {
			clocks.LatestUnixMillis = max(clocks.LatestUnixMillis, medians[region]) // Guard: RetentionStartsAtLatestClock.
		}
	}
	slices.Sort(medians[:])
	clocks.AgreedUnixMillis = medians[len(medians)-2] // Guard: ExpiryNeedsTwoRegions.
	return clocks
}
