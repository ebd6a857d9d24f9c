package index

import (
	"testing"
	"time"
)

func TestElection(t *testing.T) {
	const processID, otherID = 1, 2
	const near, far = time.Millisecond, 80 * time.Millisecond
	testCases := map[string]struct {
		first, second      lease
		roundTrip, elapsed time.Duration
		expectedClaim      bool
	}{
		"live writer":          {lease{otherID, 1}, lease{otherID, 2}, near, time.Minute, false},
		"recent renewal":       {lease{otherID, 1}, lease{otherID, 1}, near, 2900 * time.Millisecond, false},
		"expired, near":        {lease{otherID, 1}, lease{otherID, 1}, near, 3100 * time.Millisecond, true},
		"expired, far":         {lease{otherID, 1}, lease{otherID, 1}, far, 3100 * time.Millisecond, false},
		"long expired, far":    {lease{otherID, 1}, lease{otherID, 1}, far, 4 * time.Second, true},
		"resigned, near":       {lease{0, 1}, lease{0, 1}, near, idlePollPeriod, true},
		"resigned, far":        {lease{0, 1}, lease{0, 1}, far, idlePollPeriod, false},
		"own claim, no answer": {lease{0, 1}, lease{processID, 2}, far, 0, true},
	}
	for name, testCase := range testCases {
		e := election{processID: processID}
		start := time.Unix(1, 0)
		e.observeLease(testCase.first, testCase.roundTrip, start)
		e.observeLease(testCase.second, time.Second, start.Add(testCase.elapsed))
		requireEqual(t, name+": shouldClaim", e.shouldClaim(start.Add(testCase.elapsed)), testCase.expectedClaim)
		requireEqual(t, name+": shouldResign", e.shouldResign(remoteWriterTerm), testCase.roundTrip == far)
	}
}

func TestEpochExceedsThatOfLostElection(t *testing.T) {
	now := time.Now()
	lost := headState{}.startEpoch(now)
	requireEqual(t, "epochAfterLoss", headState{}.startEpoch(now.Add(time.Second)).Epoch, lost.Epoch+1000)
	requireEqual(t, "epochOfSlowClock", lost.startEpoch(now.Add(-time.Hour)).Epoch, lost.Epoch+1)
}
