package read

import (
	"testing"
	"time"
)

func TestComputeLookahead(t *testing.T) {
	for name, testCase := range map[string]struct {
		takenCount int
		elapsed    time.Duration
		expected   int
	}{
		"a new stream":                   {0, 0, minLookaheadChunks},
		"a fast client that has started": {3, time.Millisecond, minLookaheadChunks + 6},
		"a fast client":                  {100, time.Second, maxLookaheadChunks},
		"a player at 1 MiB/s":            {100, 25 * time.Second, minLookaheadChunks + 4},
		"a small share of a full link":   {20, time.Minute, minLookaheadChunks},
	} {
		if actual := computeLookahead(testCase.takenCount, testCase.elapsed); actual != testCase.expected {
			t.Errorf("%s: actual=%d expected=%d", name, actual, testCase.expected)
		}
	}
}

func TestGetRangeEnd(t *testing.T) {
	for _, testCase := range []struct{ index, runStart, expected int }{{0, 0, 1}, {1, 0, 16}, {16, 0, 32}, {20, 20, 21}, {21, 20, 32}, {31, 20, 32}} {
		if actual := getRangeEnd(testCase.index, testCase.runStart); actual != testCase.expected {
			t.Errorf("%+v: actual=%d", testCase, actual)
		}
	}
}
