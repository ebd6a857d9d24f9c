package repair

import (
	"testing"
	"time"
)

func TestRoundTimingFollowsCellSize(t *testing.T) {
	testCases := []struct {
		nodeCount                        int
		expectedInterval, expectedJitter time.Duration
	}{
		{9, 20 * time.Second, 0},
		{30, 20 * time.Second, 0},
		{48, 32 * time.Second, 300 * time.Millisecond},
		{180, 2 * time.Minute, 13500 * time.Millisecond},
		{300, 200 * time.Second, 20 * time.Second},
	}
	for _, testCase := range testCases {
		interval, jitter := computeRoundInterval(testCase.nodeCount), computeMaxJitter(testCase.nodeCount)
		if interval != testCase.expectedInterval || jitter != testCase.expectedJitter {
			t.Errorf("%+v: interval=%v jitter=%v", testCase, interval, jitter)
		}
	}
}
