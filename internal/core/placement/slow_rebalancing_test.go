package placement

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// See journal/slow-rebalancing.md.
func TestRebalancingOfMixedWeightsEndsWithin100Plans(t *testing.T) {
	const seed, roundCount = 16219052257593112612 - 1<<64, 99
	plan := rapid.Custom(func(t *rapid.T) Plan {
		m, recovery := applyRandomChanges(t)
		return applyChange(t, m, recovery)
	}).Example(seed)
	for range roundCount {
		m, _ := EndMoves(plan.Map, listMoveEnds(plan.Map))
		plan = applyChange(t, m, Change{})
	}
	var violation error
	if !plan.IsEmpty() {
		violation = fmt.Errorf("moves=%+v after roundCount=%d", plan.Moves, roundCount)
	}
	knownbug.ExpectFailure(t, violation)
}
