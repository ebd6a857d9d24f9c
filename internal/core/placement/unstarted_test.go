package placement

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestCandidateSlotsReturnFromUnstartedNodesOnlyWhileARegionIsSilent(t *testing.T) {
	f := fleet{4, 5, 1, false}
	first := f.createMap(t)
	added := applyChange(t, first, Change{Add: f.buildAllRegions(f.nodeCount, 2)}).Map
	for name, testCase := range map[string]struct {
		isSilent        func(isAdded bool, index int, region int) bool
		expectsReversal bool
	}{
		"silent region":     {func(isAdded bool, _, region int) bool { return isAdded || region == 2 }, true},
		"started receivers": {func(_ bool, _, region int) bool { return region == 2 }, false},
		"one node of it runs": {func(isAdded bool, index, region int) bool {
			return isAdded || region == 2 && index != len(first.Nodes)-1
		}, false},
		"silent former holders": {func(bool, int, int) bool { return true }, false},
	} {
		change := Change{MassFailureRegions: added.Regions[:], IsSilent: map[clustermap.NodeIndex]bool{}}
		for index, node := range added.Nodes {
			change.IsSilent[clustermap.NodeIndex(index)] = testCase.isSilent(index >= len(first.Nodes), index, node.Region)
		}
		plan, err := PlanChange(added, change)
		if err != nil || (len(plan.Moves) > 0) != testCase.expectsReversal {
			t.Fatalf("%s: moveCount=%d err=%v", name, len(plan.Moves), err)
		}
		for group := range added.Groups {
			for index, expected := range added.Groups[group].Slots {
				if testCase.expectsReversal && expected.Previous != clustermap.NoNode && index/4 != 2 && index%4 < clustermap.CandidateCount {
					expected.Node, expected.Previous = expected.Previous, expected.Node
				}
				if actual := plan.Map.Groups[group].Slots[index]; actual != expected {
					t.Errorf("%s: group=%d slot=%d has holders=%+v, expected %+v", name, group, index, actual, expected)
				}
			}
		}
	}
}

func TestSlotStaysWithAnUnstartedNodeIfItsGroupHasNoReadQuorum(t *testing.T) {
	f := fleet{3, 3, 1, false}
	first := f.createMap(t)
	added := applyChange(t, first, Change{Add: f.buildAllRegions(f.nodeCount, 1)}).Map
	change := Change{MassFailureRegions: added.Regions[2:], IsSilent: map[clustermap.NodeIndex]bool{}}
	for index, node := range added.Nodes {
		change.IsSilent[clustermap.NodeIndex(index)] = index == 0 || index >= len(first.Nodes) || node.Region == 2
	}
	plan, err := PlanChange(added, change)
	if err != nil || len(plan.Moves) == 0 {
		t.Fatalf("moveCount=%d err=%v", len(plan.Moves), err)
	}
	for _, move := range plan.Moves {
		silentCount := 0
		for _, slot := range added.Groups[move.Group].Slots[:2*clustermap.CandidateCount] {
			if change.IsSilent[slot.Node] {
				silentCount++
			}
		}
		if silentCount > 2 {
			t.Errorf("move=%+v is in a group that lacks a region and silentCount=%d candidates", move, silentCount)
		}
	}
}
