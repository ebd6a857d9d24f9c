package scheduling

import (
	"slices"
	"testing"
	"time"
)

func TestDedicatedPolicyCoalescesOnlyWhereThatIsHarmless(t *testing.T) {
	const sampleCount = 1000
	for name, load := range map[string]struct {
		rate, coalescedRate int64
		coreShare           float64
		minCount, maxCount  int
	}{
		"many cheap requests": {3000, 2900, 0.5, 990, sampleCount},
		"few requests":        {500, 500, 0.1, 0, 0},
		"nearly a whole core": {6000, 6000, 0.9, 0, 0},
		"a closed loop":       {20_000, 2000, 0.6, 1, 15},
	} {
		var state pollPolicy
		var interval time.Duration
		coalescedCount := 0
		for range sampleCount {
			rate := load.rate
			if interval > 0 {
				coalescedCount, rate = coalescedCount+1, load.coalescedRate
			}
			interval = state.computeInterval(usage{running: time.Duration(load.coreShare * 1e9)}, rate, time.Second)
		}
		if coalescedCount < load.minCount || coalescedCount > load.maxCount {
			t.Errorf("%s: coalescedCount=%d, expected %d to %d", name, coalescedCount, load.minCount, load.maxCount)
		}
	}
}

func TestDedicatedPolicyMeasuresAgainAfterTheRateRises(t *testing.T) {
	var state pollPolicy
	var interval time.Duration
	// A closed loop starts at the end of the first sample.
	for index, rate := range []int64{1200, 2000, 20_000, 2000} {
		if interval = state.computeInterval(usage{}, rate, time.Second); (interval > 0) != (index%2 == 0) {
			t.Errorf("index=%d interval=%v", index, interval)
		}
	}
}

func TestIntervalFollowsTheContentionForCores(t *testing.T) {
	var state pollPolicy
	contended := usage{running: 100 * time.Millisecond, waiting: 100 * time.Millisecond}
	samples := append(slices.Repeat([]usage{contended}, 4), make([]usage, 6)...)
	for index, expectedMillis := range []int64{2, 4, 5, 5, 4, 3, 2, 1, 0, 0} {
		if interval := state.computeInterval(samples[index], 500, time.Second); interval.Milliseconds() != expectedMillis {
			t.Errorf("index=%d interval=%v", index, interval)
		}
	}
	if interval := state.computeInterval(contended, 100, time.Second); interval != 0 {
		t.Errorf("interval=%v with less than one request per poll", interval)
	}
}

func TestSharedIntervalNeedsContentionAndSpareTime(t *testing.T) {
	const initialInterval = 2 * intervalDecrease
	for name, testCase := range map[string]struct{ running, waiting, expectedChange time.Duration }{
		"contention":     {200 * time.Millisecond, 150 * time.Millisecond, intervalIncrease},
		"free cores":     {200 * time.Millisecond, 50 * time.Millisecond, -intervalDecrease},
		"a busy process": {800 * time.Millisecond, time.Second, -intervalDecrease},
	} {
		state := pollPolicy{sharedInterval: initialInterval}
		interval := state.computeInterval(usage{running: testCase.running, waiting: testCase.waiting}, 500, time.Second)
		if interval != initialInterval+testCase.expectedChange {
			t.Errorf("%s: interval=%v expectedInterval=%v", name, interval, initialInterval+testCase.expectedChange)
		}
	}
}
