package loadgen

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestStealMeterReturnsTheShareSinceThePreviousCall(t *testing.T) {
	var meter stealMeter
	meter.updateTimes(procfs.CPUStat{User: 100, Idle: 100, Steal: 100})
	if share := meter.updateTimes(procfs.CPUStat{User: 110, SoftIRQ: 5, Idle: 115, Steal: 110}); share != 0.25 {
		t.Errorf("share=%v, expected 0.25", share)
	}
}

func TestMergeExcludesOnlyWindowsWithStealTime(t *testing.T) {
	for name, test := range map[string]struct {
		eastShares            [2][]float64
		expectedExcludedCount int
		expectedRequestCount  uint64
	}{
		"lag alone":                   {[2][]float64{{0, 0.15}, {0, 0}}, 0, 0},
		"half of a region":            {[2][]float64{{0.16, 0}, {0, 0.5}}, 2, 600},
		"a whole region for a window": {[2][]float64{{0, 0.2}, {0, 0.2}}, 2, 0},
	} {
		var results []*Result
		for index, region := range []string{"east", "east", "west", "west"} {
			result := newResult(newSeries(KindHot, region, 0, time.Millisecond, 100, 0), newSeries(KindHot, region, 1, time.Millisecond, 100, 0))
			result.Client.Lag.addLatency(11 * time.Millisecond)
			result.StealShares = []float64{0, 0}
			if region == "east" {
				result.StealShares = test.eastShares[index]
			}
			results = append(results, result)
		}
		merged, err := MergeResults(results)
		if err != nil {
			t.Fatal(err)
		}
		var exclusion StealExclusion
		if merged.WithoutSteal != nil {
			exclusion = *merged.WithoutSteal
		}
		if exclusion.ExcludedCount != test.expectedExcludedCount || exclusion.Kinds["hot"].RequestCount != test.expectedRequestCount ||
			merged.Summary.Kinds["hot"].RequestCount != 800 || merged.LaggingCount != 4 {
			t.Errorf("%s: exclusion=%+v requestCount=%d laggingCount=%d", name, exclusion, merged.Summary.Kinds["hot"].RequestCount, merged.LaggingCount)
		}
	}
}
