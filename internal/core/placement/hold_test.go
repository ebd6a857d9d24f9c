package placement

import "testing"

func TestHeldNodesFormACellWithoutMoves(t *testing.T) {
	f := fleet{9, 16, 1, false}
	m := f.createMap(t)
	for _, step := range []struct {
		added                                []NodeSpec
		expectedHeldCount, expectedCellCount int
	}{
		{f.buildNodes("east", 16, 1), 1, 2},
		{f.buildAllRegions(17, 5), 16, 2},
		{f.buildAllRegions(22, 12), 16, 3}, // A large addition forms its own cell.
		{f.buildAllRegions(34, 6), 34, 3},
		{f.buildAllRegions(40, 1), 0, 3},
		{f.buildAllRegions(41, 2), 6, 4},
	} {
		plan := applyChange(t, m, Change{Add: step.added, Hold: true})
		m = plan.Map
		heldCount, _ := DescribeHeldCell(m)
		slotlessCount := 0
		for _, slotCount := range countNodeSlots(m, m.UploadWidth) {
			if slotCount == 0 {
				slotlessCount++
			}
		}
		if len(plan.Moves)+plan.DeferredMoveCount > 0 || heldCount != step.expectedHeldCount || slotlessCount != heldCount ||
			m.GetCellCount() != step.expectedCellCount {
			t.Fatalf("firstNode=%s: moveCount=%d deferredMoveCount=%d heldCount=%d slotlessCount=%d cellCount=%d",
				step.added[0].Name, len(plan.Moves), plan.DeferredMoveCount, heldCount, slotlessCount, m.GetCellCount())
		}
	}
}

func TestHeldNodesAffectNoOtherChange(t *testing.T) {
	f := fleet{9, 16, 1, false}
	held := applyChange(t, f.createMap(t), Change{Add: f.buildAllRegions(16, 2), Hold: true}).Map
	for _, change := range []Change{
		{Drain: []string{"east-0"}}, {MarkDown: []string{"west-1"}}, {Add: f.buildAllRegions(18, 1)}, {Grow: true}, {UploadWidth: new(12)},
		{MinGroupCount: 300},
	} {
		final, _ := completeChange(t, held, change)
		if heldCount, _ := DescribeHeldCell(final.Map); heldCount != 6 {
			t.Errorf("change=%+v: heldCount=%d expectedHeldCount=6", change, heldCount)
		}
	}
	if plan := applyChange(t, held, Change{Remove: []string{"east-16", "east-17", "west-16"}}); len(plan.Moves) > 0 {
		t.Errorf("the removal of held nodes has moveCount=%d", len(plan.Moves))
	}
}

func TestHoldIsRefusedWithOtherChanges(t *testing.T) {
	f := fleet{3, 4, 1, false}
	added := f.buildAllRegions(4, 1)
	for _, change := range []Change{{}, {Add: added, Grow: true}, {Add: added, Cell: new(0)}, {Add: added, Drain: []string{"east-0"}}} {
		change.Hold = true
		if _, err := PlanChange(f.createMap(t), change); err == nil {
			t.Errorf("change=%+v was accepted", change)
		}
	}
}

func TestHeldNodeDoesNotPreventANewCell(t *testing.T) {
	f := fleet{9, 16, 1, false}
	held := applyChange(t, f.createMap(t), Change{Add: f.buildAllRegions(16, 1), Hold: true}).Map
	if plan := applyChange(t, held, Change{Add: f.buildAllRegions(17, 12)}); plan.AddedCellCount != 1 || len(plan.Moves) > 0 {
		t.Errorf("addedCellCount=%d moveCount=%d, expected 1 and 0", plan.AddedCellCount, len(plan.Moves))
	}
	plan := applyChange(t, held, Change{Add: f.buildAllRegions(17, 11), Cell: new(1)})
	if plan.AddedGroupCount != 12*groupsPerNode || len(plan.Moves) > 0 {
		t.Errorf("an addition that completes the held cell has addedGroupCount=%d moveCount=%d", plan.AddedGroupCount, len(plan.Moves))
	}
}
