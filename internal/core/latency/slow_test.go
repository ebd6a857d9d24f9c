package latency

import (
	"testing"
	"time"
)

func newPeerModel() *Model {
	return &Model{AcceptedLatency: 10 * time.Millisecond, SlowSampleWeight: 0.25}
}

func TestTwoLateVerdictsMakeASourceSlowUntilTheyDecay(t *testing.T) {
	source, now := newPeerModel().NewSource(nil, nil), time.Duration(0)
	source.RecordVerdict(false, now)
	for index := range 1000 {
		now += 10 * time.Millisecond
		if source.RecordVerdict(index%10 == 0, now); source.MayBeSlow() {
			t.Fatalf("index=%d: the source is slow, although only one verdict in 10 is late", index)
		}
	}
	for _, isLate := range []bool{true, true, false, true} {
		source.RecordVerdict(isLate, now)
	}
	if !source.MayBeSlow() || source.GetSlowLatency(now+VerdictPeriod) == 0 {
		t.Error("the source is not slow for VerdictPeriod after its late verdicts")
	}
	if actual := source.GetSlowLatency(now + VerdictPeriod + defaultHalfLife); actual != 0 {
		t.Errorf("slowLatency=%v after a further half-life, expected 0", actual)
	}
}

func TestSamplesSpreadToTheMachineButAMarkDoesNot(t *testing.T) {
	model, machine := newPeerModel(), new(Machine)
	first, second := model.NewSource(machine, nil), model.NewSource(machine, nil)
	if first.MarkSlow(0, 0); first.GetSlowLatency(0) == 0 || second.GetSlowLatency(0) != 0 {
		t.Errorf("after MarkSlow: first=%v second=%v, expected only the first to be slow", first.GetSlowLatency(0), second.GetSlowLatency(0))
	}
	for range 10 {
		first.RecordLatency(time.Millisecond, 0)
	}
	if actual := first.GetSlowLatency(0); actual != 0 {
		t.Errorf("slowLatency=%v after timely responses, expected 0", actual)
	}
	first.RecordLatency(50*time.Millisecond, 0)
	if first.RecordLatency(50*time.Millisecond, 0); second.GetSlowLatency(0) == 0 {
		t.Error("a source is not slow after two late responses of its machine")
	}
}

func TestFirstStallMakesASourceSilentButNotSlow(t *testing.T) {
	source := newPeerModel().NewSource(nil, nil)
	source.RecordRequest(0)
	if source.IsSilent(time.Millisecond) || !source.IsSilent(time.Second) || source.GetSlowLatency(time.Second) != 0 {
		t.Errorf("isSilent=%t at 1ms and %t at 1s, slowLatency=%v", source.IsSilent(time.Millisecond), source.IsSilent(time.Second), source.GetSlowLatency(time.Second))
	}
}
