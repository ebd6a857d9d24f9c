package heat

import (
	"math"
	"testing"
	"time"
)

func TestRateMeterFollowsTheCurrentRate(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	meter := NewRateMeter(now)
	for _, expectedRate := range []float64{500, 2, 200_000, 0} {
		for range 90 {
			now = now.Add(time.Second)
			for _, views := range []float64{expectedRate, math.NaN(), math.Inf(1), -1} {
				meter.AddViews(1, views, now)
			}
		}
		if actualRate := meter.GetViewsPerSecond(1, now); !(math.Abs(actualRate-expectedRate) <= 0.075*expectedRate) {
			t.Errorf("actualRate=%g expectedRate=%g", actualRate, expectedRate)
		}
	}
}

func BenchmarkRateMeter(b *testing.B) {
	now := time.Now()
	meter := NewRateMeter(now)
	for key := uint64(0); b.Loop(); key++ {
		now = now.Add(time.Microsecond)
		meter.AddViews(key%3000, 1, now)
	}
}
