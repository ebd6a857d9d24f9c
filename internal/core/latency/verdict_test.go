package latency

import (
	"testing"
	"time"
)

func TestSecondLateVerdictMakesASourceSlowAndOneTimelyVerdictDoesNotUndoIt(t *testing.T) {
	source := newPeerModel().NewSource(nil, nil)
	source.RecordVerdict(false, 0)
	if source.RecordVerdict(true, 0); source.GetSlowLatency(0) != 0 {
		t.Error("the source is slow after one late verdict")
	}
	if source.RecordVerdict(true, 0); source.GetSlowLatency(VerdictPeriod) == 0 || source.GetSlowLatency(VerdictPeriod+time.Second) != 0 {
		t.Errorf("slowLatency=%v after VerdictPeriod and %v a second later, expected a slow source only at the first",
			source.GetSlowLatency(VerdictPeriod), source.GetSlowLatency(VerdictPeriod+time.Second))
	}
	if source.RecordVerdict(false, 0); source.GetSlowLatency(0) == 0 {
		t.Error("the source is not slow after two late verdicts and a timely one")
	}
}
