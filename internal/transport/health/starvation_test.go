package health

import (
	"testing"
	"time"
)

func TestStarvationBeginsAtSecondLateTimerAndIsReportedOnce(t *testing.T) {
	var state Starvation
	for _, timer := range []struct {
		nowMillis, latenessMillis int
		expectsOnset              bool
	}{
		{1000, 200, false}, // One stall.
		{1050, 14, false},
		{1300, 20, false}, // Too long after the first.
		{1340, 20, true},
		{1380, 20, false},
		{4000, 20, false},
		{4040, 20, false}, // The period continues.
		{8000, 20, false},
		{8500, 400, true}, // It was due soon after the previous one.
	} {
		now, lateness := time.Duration(timer.nowMillis)*time.Millisecond, time.Duration(timer.latenessMillis)*time.Millisecond
		if isOnset := state.RecordTimer(now, lateness); isOnset != timer.expectsOnset {
			t.Errorf("%+v: isOnset=%t", timer, isOnset)
		}
	}
}
