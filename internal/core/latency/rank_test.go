package latency

import "testing"

func TestSilentSourceIsLastIfAllHaveFailed(t *testing.T) {
	choice, now := newSeparateChoice(3), 100*millisecond
	choice.Sources[0].RecordFailure(0) // The oldest failure is otherwise the first to get its turn.
	choice.Sources[0].RecordRequest(millisecond)
	choice.Sources[1].RecordFailure(millisecond)
	choice.Sources[2].RecordFailure(2 * millisecond)
	if index := choice.Select(NoIndex, now); index != 1 {
		t.Errorf("index=%d expectedIndex=1", index)
	}
	choice.Sources[0].RecordResponse(now)
	if index := choice.Select(NoIndex, now); index != 0 {
		t.Errorf("after its response: index=%d expectedIndex=0", index)
	}
}
