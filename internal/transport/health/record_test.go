package health

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLateResponsesMakeAPeerSlowButNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var record Record
		for index := range 1000 {
			if record.AddResponse(index%10 == 0); record.IsSlow() {
				t.Fatalf("index=%d: the peer is slow, although only a tenth of its responses are late", index)
			}
		}
		for _, isLate := range []bool{true, true, false} {
			record.AddResponse(isLate)
		}
		if !record.IsSlow() || record.IsStalled() {
			t.Errorf("isSlow=%t isStalled=%t after two late responses", record.IsSlow(), record.IsStalled())
		}
		if time.Sleep(10*time.Second - time.Millisecond); !record.IsSlow() {
			t.Error("the peer is not slow 9.999s after its last late response")
		}
		if time.Sleep(time.Millisecond); record.IsSlow() {
			t.Error("the peer is slow 10s after its last late response")
		}
	})
}

func TestStallPeriodGrowsWithinItsLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var record Record
		measurePeriodSeconds := func() (seconds int) {
			for record.AddStall(0); record.IsStalled() && record.IsSlow(); seconds++ {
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
		if record.EndStall(); record.IsSlow() {
			t.Error("the peer is slow after EndStall")
		}
	})
}
