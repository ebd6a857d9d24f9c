package placement

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestGrowthOfSmallClusterFormsCell(t *testing.T) {
	f := fleet{3, 4, 1, false}
	added := f.buildAllRegions(4, 12)
	for index := range added {
		added[index].Weight *= 3
	}
	plan := applyChange(t, f.createMap(t), Change{Add: added, Grow: true})
	if plan.AddedCellCount != 1 || plan.AddedGroupCount == 0 || len(plan.Moves)+plan.DeferredMoveCount > 0 {
		t.Errorf("addedCellCount=%d addedGroupCount=%d moveCount=%d", plan.AddedCellCount, plan.AddedGroupCount, len(plan.Moves))
	}
}

func TestImportAddsGroupsWhileNodesAreDown(t *testing.T) {
	for nodeCount, downNames := range map[int][]string{3: {"west-2"}, 4: {"west-2", "west-3", "east-0"}} {
		before, _ := completeChange(t, fleet{3, nodeCount, 1, false}.createMap(t), Change{MarkDown: downNames})
		plan, err := PlanChange(before.Map, Change{MinGroupCount: 200})
		if err != nil {
			t.Fatal(err)
		}
		after := plan.Map
		for _, group := range after.Groups[len(before.Map.Groups):200] {
			downCount := 0
			for _, slot := range group.Slots {
				if after.Nodes[slot.Node].State == clustermap.StateDown {
					downCount++
				}
			}
			if downCount != 1 || hasMove(group.Slots) {
				t.Fatalf("nodeCount=%d: downCount=%d in group=%+v, expected 1 and no move", nodeCount, downCount, group)
			}
		}
	}
}
