package freshness

import (
	"testing"
	"time"
)

func TestRefusalIsReportedAfterLateDelayUntilAdmission(t *testing.T) {
	for _, isBehind := range []bool{true, false} {
		now := time.Unix(1000, 0)
		state := NewState(now)
		checkAfter := func(elapsed time.Duration, expected bool) {
			t.Helper()
			now = now.Add(elapsed)
			state.Advance(now, 0)
			if actual := state.IsRefused(); actual != expected {
				t.Errorf("isBehind=%t: IsRefused()=%t, expected=%t", isBehind, actual, expected)
			}
		}
		state.RecordRefusal(now)
		if isBehind {
			state.RecordBacklog(now)
		}
		checkAfter(0, false)
		checkAfter(LateDelay-time.Millisecond, false)
		state.RecordRefusal(now)
		checkAfter(time.Millisecond, true)
		state.RecordAdmission()
		checkAfter(0, false)
		if state.IsLate() != isBehind {
			t.Errorf("isBehind=%t: IsLate()=%t after RecordAdmission", isBehind, state.IsLate())
		}
		state.RecordRefusal(now)
		checkAfter(0, isBehind)
	}
}
