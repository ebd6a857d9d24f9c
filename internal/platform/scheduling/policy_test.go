package scheduling

import (
	"runtime"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestDedicatedPolicyCoalescesOnlyWhereThatIsHarmless(t *testing.T) {
	const sampleCount = 1000
	for name, load := range map[string]struct {
		rate, coalescedRate int64
		coreShare           float64
		blockedPeriod       int // One thread is too few in each sample whose index is a multiple.
		minCount, maxCount  int
	}{
		"many cheap requests":   {3000, 2900, 0.5, sampleCount, 990, sampleCount},
		"an occasional stall":   {3000, 3000, 0.5, 20, 900, 960},
		"few requests":          {500, 500, 0.1, sampleCount, 0, 0},
		"nearly a whole core":   {6000, 6000, 0.9, sampleCount, 0, 0},
		"a closed loop":         {20_000, 2000, 0.6, sampleCount, 1, 15},
		"a disk that blocks it": {3000, 3000, 0.5, 1, 1, 15},
	} {
		var state dedicatedPolicy
		var interval time.Duration
		coalescedCount := 0
		for index := range sampleCount {
			rate := load.rate
			if interval > 0 {
				coalescedCount, rate = coalescedCount+1, load.coalescedRate
			}
			if index%load.blockedPeriod == 0 {
				interval = 0
			}
			interval = state.computeInterval(interval, usage{running: time.Duration(load.coreShare * 1e9)}, rate, time.Second)
		}
		if coalescedCount < load.minCount || coalescedCount > load.maxCount {
			t.Errorf("%s: coalescedCount=%d, expected %d to %d", name, coalescedCount, load.minCount, load.maxCount)
		}
	}
}

func TestDedicatedPolicyMeasuresAgainAfterTheRateRises(t *testing.T) {
	var state dedicatedPolicy
	var interval time.Duration
	// A closed loop starts at the end of the first sample.
	for index, rate := range []int64{1200, 2000, 20_000, 2000} {
		if interval = state.computeInterval(interval, usage{}, rate, time.Second); (interval > 0) != (index%2 == 0) {
			t.Errorf("index=%d interval=%v", index, interval)
		}
	}
}

func TestCoalescerRestoresTheDefaultProcessorCount(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	expectedCount := runtime.GOMAXPROCS(0)
	coalescer, err := newCoalescer()
	testsupport.RequireSuccess(t, err)
	_, err = coalescer.run(dedicatedPollInterval, time.Now())
	testsupport.RequireSuccess(t, err)
	if coalescer.close(); runtime.GOMAXPROCS(0) != expectedCount {
		t.Errorf("processorCount=%d expectedCount=%d", runtime.GOMAXPROCS(0), expectedCount)
	}
}
