package cells

import (
	"strings"
	"testing"
)

func TestNoHolderConfirmsAnOutdatedMap(t *testing.T) {
	result := FindOutdatedConfirmation("")
	t.Logf("stateCount=%d", result.StateCount)
	if result.Trace != nil {
		t.Errorf("a holder confirms an outdated map after: %s", strings.Join(result.Trace, "; "))
	}
}

func TestEachOmittedGuardConfirmsAnOutdatedMap(t *testing.T) {
	for _, guard := range []Guard{MoveAwaitsMergedMap, SplitAwaitsMoves, StartAsksWholeCell} {
		result := FindOutdatedConfirmation(guard)
		if result.Trace == nil {
			t.Errorf("guard=%s: no violation in stateCount=%d", guard, result.StateCount)
		}
		t.Logf("guard=%s stepCount=%d: %s", guard, len(result.Trace), strings.Join(result.Trace, "; "))
	}
}

func TestGroupMovesThereAndBack(t *testing.T) {
	model := model{maps: listMaps("")}
	result := model.buildSpace().FindState(func(current *state) bool { return int(current.writeEpoch) == len(model.maps)-1 })
	if result.Trace == nil {
		t.Errorf("no write under the last map in stateCount=%d", result.StateCount)
	}
}
