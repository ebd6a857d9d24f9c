package election

import (
	"testing"
	"time"
)

func TestElection(t *testing.T) {
	const processID, otherID = 1, 2
	const pollPeriod = 250 * time.Millisecond
	const near, far = time.Millisecond, 80 * time.Millisecond
	testCases := map[string]struct {
		first, second      Lease
		roundTrip, elapsed time.Duration
		expectedClaim      bool
	}{
		"live writer":          {Lease{otherID, 1}, Lease{otherID, 2}, near, time.Minute, false},
		"recent renewal":       {Lease{otherID, 1}, Lease{otherID, 1}, near, 2900 * time.Millisecond, false},
		"expired, near":        {Lease{otherID, 1}, Lease{otherID, 1}, near, 3100 * time.Millisecond, true},
		"expired, far":         {Lease{otherID, 1}, Lease{otherID, 1}, far, 3100 * time.Millisecond, false},
		"long expired, far":    {Lease{otherID, 1}, Lease{otherID, 1}, far, 4 * time.Second, true},
		"resigned, near":       {Lease{0, 1}, Lease{0, 1}, near, pollPeriod, true},
		"resigned, far":        {Lease{0, 1}, Lease{0, 1}, far, pollPeriod, false},
		"own claim, no answer": {Lease{0, 1}, Lease{processID, 2}, far, 0, true},
	}
	for name, testCase := range testCases {
		e := State{ProcessID: processID}
		start := time.Unix(1, 0)
		e.ObserveLease(testCase.first, testCase.roundTrip, start)
		e.ObserveLease(testCase.second, time.Second, start.Add(testCase.elapsed))
		if actual := e.ShouldClaim(start.Add(testCase.elapsed)); actual != testCase.expectedClaim {
			t.Errorf("%s: shouldClaim=%t, expected %t", name, actual, testCase.expectedClaim)
		}
		if actual, expected := e.ShouldResign(remoteWriterTerm), testCase.roundTrip == far; actual != expected {
			t.Errorf("%s: shouldResign=%t, expected %t", name, actual, expected)
		}
	}
}
