package placement

import (
	"testing"

	"pgregory.net/rapid"
)

// In both examples a node joins a machine that already holds a slot of nearly every group.
func TestSlotsReachAnAddedSiblingInFewPlans(t *testing.T) {
	const maxPlanCount = 10
	for _, seed := range []int{16219052257593112612 - 1<<64, 600013978828} {
		plan := rapid.Custom(func(t *rapid.T) Plan {
			m, recovery := applyRandomChanges(t, false)
			return applyChange(t, m, recovery)
		}).Example(seed)
		for range maxPlanCount {
			m, _ := EndMoves(plan.Map, listMoveEnds(plan.Map))
			plan = applyChange(t, m, Change{})
		}
		if !plan.IsEmpty() {
			t.Errorf("seed=%d: moves=%+v after maxPlanCount=%d", seed, plan.Moves, maxPlanCount)
		}
	}
}
