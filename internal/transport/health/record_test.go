package health

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStallPeriodGrowsWithinItsLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var record Record
		measurePeriodSeconds := func() (seconds int) {
			for record.AddStall(0); record.IsStalled(); seconds++ {
				time.Sleep(time.Second)
			}
			return seconds
		}
		for index, expected := range []int{5, 5, 10, 20, 30, 30} {
			if actual := measurePeriodSeconds(); actual != expected {
				t.Errorf("index=%d actualSeconds=%d expectedSeconds=%d", index, actual, expected)
			}
		}
		time.Sleep(2 * maxStallPeriod)
		if actual := measurePeriodSeconds(); actual != 5 {
			t.Errorf("actualSeconds=%d after a healthy minute, expected 5", actual)
		}
		record.AddStall(0)
		if record.EndStall(); record.IsStalled() {
			t.Error("the peer is stalled after EndStall")
		}
	})
}
