package freshness

import (
	"testing"
	"time"
)

func TestRefusalIsReportedOnlyWhileLateAndNotAdmitted(t *testing.T) {
	now := time.Unix(1000, 0)
	state := NewState(now)
	checkAfter := func(elapsed time.Duration, expected bool) {
		t.Helper()
		now = now.Add(elapsed)
		state.Advance(now, 0)
		if actual := state.IsLateAndRefused(); actual != expected {
			t.Errorf("IsLateAndRefused()=%t, expected=%t", actual, expected)
		}
	}
	state.RecordRefusal(now)
	checkAfter(0, false)
	checkAfter(LateDelay-time.Millisecond, false)
	checkAfter(time.Millisecond, true)
	state.RecordAdmission()
	checkAfter(0, false)
	if !state.IsLate() {
		t.Error("RecordAdmission has ended the backlog")
	}
}
