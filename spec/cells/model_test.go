package cells

import (
	"strings"
	"testing"
)

var routes = []Route{ThereAndBack, ThroughThreeCells, CanceledAndRepeated}

func TestNoHolderServesUnderAnOutdatedMap(t *testing.T) {
	for _, route := range routes {
		result := FindOutdatedHolder(route, "")
		t.Logf("route=%s stateCount=%d", route, result.StateCount)
		if result.Trace != nil {
			t.Errorf("route=%s: a holder serves under an outdated map after: %s", route, strings.Join(result.Trace, "; "))
		}
	}
}

func TestEachOmittedGuardLetsAnOutdatedHolderServe(t *testing.T) {
	for _, guard := range []Guard{MergeRaisesVersion, MoveAwaitsMergedMap, SplitAwaitsMoves, StartAsksWholeCell} {
		result := FindOutdatedHolder(ThereAndBack, guard)
		if result.Trace == nil {
			t.Errorf("guard=%s: no violation in stateCount=%d", guard, result.StateCount)
		}
		t.Logf("guard=%s stepCount=%d: %s", guard, len(result.Trace), strings.Join(result.Trace, "; "))
	}
}

func TestEachRouteReachesItsLastMap(t *testing.T) {
	for _, route := range routes {
		model := newModel(route, "")
		result := model.buildSpace().FindState(func(current *state) bool { return int(current.writeEpoch) == len(model.maps)-1 })
		if result.Trace == nil {
			t.Errorf("route=%s: no write under the last map in stateCount=%d", route, result.StateCount)
		}
	}
}
