package index

import (
	"testing"
	"time"
)

func TestEpochExceedsThatOfLostElection(t *testing.T) {
	now := time.Now()
	lost := headState{}.startEpoch(now)
	requireEqual(t, "epochAfterLoss", headState{}.startEpoch(now.Add(time.Second)).Epoch, lost.Epoch+1000)
	requireEqual(t, "epochOfSlowClock", lost.startEpoch(now.Add(-time.Hour)).Epoch, lost.Epoch+1)
}
