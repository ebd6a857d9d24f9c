package repair

import (
	"testing"
	"time"
)

func TestRemainingTimeFollowsTheRecentDecline(t *testing.T) {
	var estimator progress
	for _, sample := range []struct{ minute, recordCount, expectedMinutes int }{
		{0, 0, 0}, {1, 1000, 0}, {2, 1000, 0}, {3, 990, 99},
		{12, 900, 90}, {22, 700, 35}, {32, 500, 25}, // The rate doubles.
		{33, 5000, 0}, {34, 4000, 4}, // A further loss.
		{44, 4000, 44}, {54, 4000, 0}, {55, 0, 0}, // No progress.
	} {
		actual := estimator.estimateRemainingTime(sample.recordCount, time.Unix(int64(sample.minute)*60, 0))
		if actual.Round(time.Minute) != time.Duration(sample.expectedMinutes)*time.Minute {
			t.Errorf("sample=%+v actual=%v", sample, actual)
		}
	}
}
