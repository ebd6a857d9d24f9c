package admission

import (
	"testing"
	"time"
)

func TestShedder(t *testing.T) {
	const quick, slow = targetLookupLatency / 2, 2 * targetLookupLatency
	type phase struct {
		duration, latency  time.Duration
		minShare, maxShare float64
	}
	for name, testCase := range map[string]struct {
		schedulingDelay, interval time.Duration
		readsPerLookup            int
		phases                    []phase
	}{
		"the peak":        {quick, 5 * time.Millisecond, 20, []phase{{time.Minute, targetLookupLatency, 0, 0}}},
		"a stall":         {quick, 5 * time.Millisecond, 20, []phase{{time.Second, quick, 0, 0}, {100 * time.Millisecond, time.Second, 0, 0}}},
		"a slow link":     {0, 5 * time.Millisecond, 20, []phase{{time.Minute, slow, 0, 0}}},
		"few cold reads":  {quick, time.Second, 20, []phase{{time.Minute, slow, 0, 0}}},
		"only cold reads": {quick, 5 * time.Millisecond, 1, []phase{{time.Minute, slow, 0, 0}}},
		"an overload and its end": {quick, 5 * time.Millisecond, 20, []phase{
			{time.Second, slow, 0.4, 0.6}, {time.Minute, slow, 1, 1}, {time.Second, quick, 0.2, 0.5}, {time.Minute, quick, 0, 0},
		}},
	} {
		shedder := Shedder{GetSchedulingDelay: func() time.Duration { return testCase.schedulingDelay }}
		now := time.Now()
		for index, current := range testCase.phases {
			lookupCount, shedCount := int(current.duration/testCase.interval), 0
			for range lookupCount {
				for range testCase.readsPerLookup {
					shedder.CountRead()
				}
				if now = now.Add(testCase.interval); shedder.ShouldShed(current.latency, now) {
					shedCount++
				}
			}
			if share := float64(shedCount) / float64(lookupCount); share < current.minShare || share > current.maxShare {
				t.Errorf("%s: phaseIndex=%d shedShare=%.2f", name, index, share)
			}
		}
		if shedder.ShouldShed(slow, now.Add(time.Hour)) {
			t.Errorf("%s: a read was shed after an idle hour", name)
		}
	}
}
