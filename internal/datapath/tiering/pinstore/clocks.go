package pinstore

import (
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/clock"
)

// clockSamples estimates the median of the candidates' clocks during one request. The candidates compare a record's
// times with their own clocks, so a coordinator that used its own could write a pin that has already ended.
type clockSamples struct {
	ownClock  clock.Clock
	startedAt time.Time
	offsets   map[clustermap.NodeIndex]time.Duration
}

func newClockSamples(ownClock clock.Clock) clockSamples {
	return clockSamples{ownClock, ownClock.GetInstant().GetWallTime(), map[clustermap.NodeIndex]time.Duration{}}
}

// addSample takes a time that node has read since startedAt. It records the offset nearest to zero that explains it, so
// the latency of the call does not shift a synchronized clock.
func (samples clockSamples) addSample(node clustermap.NodeIndex, remoteTime time.Time) {
	minOffset := remoteTime.Sub(samples.ownClock.GetInstant().GetWallTime())
	maxOffset := remoteTime.Sub(samples.startedAt)
	samples.offsets[node] = max(minOffset, min(maxOffset, 0))
}

// computeMedianTimes returns the start of the request and the current time, both shifted by the median offset.
func (samples clockSamples) computeMedianTimes() (startedAt, now time.Time) {
	var medianOffset time.Duration
	if offsets := slices.Sorted(maps.Values(samples.offsets)); len(offsets) > 0 {
		medianOffset = offsets[len(offsets)/2]
	}
	return samples.startedAt.Add(medianOffset), samples.ownClock.GetInstant().GetWallTime().Add(medianOffset)
}
