package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestElapsedTimeIncludesSuspend(t *testing.T) {
	for _, testCase := range []struct{ wallStep, expectedElapsed, expectedSuspended time.Duration }{
		{0, time.Second, 0},
		{time.Hour, time.Hour + time.Second, time.Hour},
		{-time.Hour, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var wallOffset time.Duration
			clock := Clock{GetWallOffset: func() time.Duration { return wallOffset }}
			start := clock.GetInstant()
			time.Sleep(time.Second)
			wallOffset = testCase.wallStep
			elapsed, suspended := clock.GetElapsed(start), GetSuspendedTime(start, clock.GetInstant())
			if elapsed != testCase.expectedElapsed || suspended != testCase.expectedSuspended {
				t.Errorf("%+v: elapsed=%v suspended=%v", testCase, elapsed, suspended)
			}
		})
	}
}

// time.Time.Sub ignores the wall clock if both operands have a monotonic reading, which String prints.
func TestWallReadingHasNoMonotonicPart(t *testing.T) {
	if wall := (Clock{}).GetInstant().wall; wall.String() != wall.Round(0).String() {
		t.Errorf("wall=%v", wall)
	}
}
