package membership

import (
	"testing"
	"time"
)

func TestOnlyLastingTimeoutsFenceAProcessThatHasNotMoved(t *testing.T) {
	fence, startedAt := fenceState{checkedAddress: "old:1", locatedAddress: "old:1"}, time.Now()
	for _, step := range []struct {
		elapsedSeconds int
		mayBeOverload  bool
	}{{0, true}, {10, true}, {20, true}, {30, false}, {35, false}, {100, true}} {
		if actual := fence.recordTimeout(startedAt.Add(time.Duration(step.elapsedSeconds) * time.Second)); actual != step.mayBeOverload {
			t.Errorf("step=%+v: actual=%t", step, actual)
		}
	}
	if fence.checkedAddress = "new:1"; fence.recordTimeout(startedAt.Add(101 * time.Second)) {
		t.Error("a timeout at a changed address was taken for an overload")
	}
}
