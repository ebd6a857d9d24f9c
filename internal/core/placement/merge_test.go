package placement

import (
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func listCellNames(m *clustermap.Map, cell int) (names []string) {
	for _, node := range m.Nodes {
		if node.Cell == cell {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestAddedCellCanBeRemoved(t *testing.T) {
	f := fleet{3, 4, 1, false}
	grown := applyChange(t, f.createMap(t), Change{Add: f.buildAllRegions(4, 12), Grow: true}).Map
	names := listCellNames(grown, 1)
	final, _ := completeChange(t, applyChange(t, grown, Change{MarkDown: names}).Map, Change{Remove: names})
	for _, name := range names {
		if node, _ := final.Map.FindNode(name); len(final.Map.GetNodeGroups(node)) > 0 {
			t.Errorf("the removed node=%s keeps slots", name)
		}
	}
	if len(names) != 36 || final.Map.GetCellCount() != 1 {
		t.Errorf("removedCount=%d cellCount=%d", len(names), final.Map.GetCellCount())
	}
}

func TestDrainedCellMovesToTheEmptiestCell(t *testing.T) {
	f := fleet{9, 48, 1, false}
	before := f.createMap(t)
	names, freeBytes := listCellNames(before, 0), map[clustermap.NodeIndex]int64{}
	for index, node := range before.Nodes {
		freeBytes[clustermap.NodeIndex(index)] = []int64{900, 300, 400}[node.Cell]
	}
	if _, err := PlanChange(before, Change{Drain: names[1:]}); err == nil || !strings.Contains(err.Error(), "name all its nodes") {
		t.Errorf("the drain of all nodes but one has err=%v", err)
	}
	final, _ := completeChange(t, before, Change{Drain: names, FreeBytes: freeBytes})
	for index, group := range final.Map.Groups {
		expectedCell := []int{2, 1, 2}[before.Groups[index].Cell]
		for _, slot := range group.Slots {
			if actualCell := before.Nodes[slot.Node].Cell; actualCell != expectedCell {
				t.Fatalf("group=%d is on a node of cell=%d, expectedCell=%d", index, actualCell, expectedCell)
			}
		}
	}
	removed := applyChange(t, final.Map, Change{Remove: names}).Map
	grown, _ := completeChange(t, removed, Change{Add: f.buildAllRegions(48, 2), Grow: true})
	if len(listCellNames(grown.Map, 0)) > 0 || grown.Map.CountUsedCells() != 2 {
		t.Errorf("added nodes joined the merged cell: usedCellCount=%d", grown.Map.CountUsedCells())
	}
}

func TestOnlyAWholeSilentCellCanBeAbandoned(t *testing.T) {
	before := fleet{3, 26, 1, false}.createMap(t)
	names := listCellNames(before, 1)
	for name, testCase := range map[string]struct {
		removedNames, silentNames   []string
		acceptsDataLoss, isAccepted bool
	}{
		"silent cell":          {names, names, true, true},
		"without the flag":     {names, names, false, false},
		"one node runs":        {names, names[1:], true, false},
		"one node stays":       {names[1:], names, true, false},
		"and another one, too": {append(listCellNames(before, 0)[:1], names...), names, true, false},
	} {
		change := Change{Remove: testCase.removedNames, AcceptsDataLoss: testCase.acceptsDataLoss, IsSilent: map[clustermap.NodeIndex]bool{}}
		for _, silentName := range testCase.silentNames {
			node, _ := before.FindNode(silentName)
			change.IsSilent[node] = true
		}
		if _, err := PlanChange(before, change); (err == nil) != testCase.isAccepted {
			t.Errorf("%s: err=%v", name, err)
		}
	}
}

func TestCellsMergeOnlyIfBothRun(t *testing.T) {
	before := fleet{3, 26, 1, false}.createMap(t)
	for name, testCase := range map[string]struct {
		isSilent   func(clustermap.Node) bool
		isAccepted bool
	}{
		"silent departing cell": {func(node clustermap.Node) bool { return node.Cell == 1 }, false},
		"silent receiving cell": {func(node clustermap.Node) bool { return node.Cell == 0 }, false},
		"silent region":         {func(node clustermap.Node) bool { return node.Region == 0 }, true},
	} {
		change := Change{Drain: listCellNames(before, 1), IsSilent: map[clustermap.NodeIndex]bool{}}
		for index, node := range before.Nodes {
			change.IsSilent[clustermap.NodeIndex(index)] = testCase.isSilent(node)
		}
		if _, err := PlanChange(before, change); (err == nil) != testCase.isAccepted {
			t.Errorf("%s: err=%v", name, err)
		}
	}
}

func TestDepartingCellMovesOnlyOnceItsNodesHaveTheMerge(t *testing.T) {
	before := fleet{3, 26, 1, false}.createMap(t)
	epochs := describePersistedEpochs(before)
	plan, err := PlanChange(before, Change{Drain: listCellNames(before, 1), PersistedEpochs: epochs})
	if err != nil || len(plan.Moves) > 0 || !plan.AwaitsPersistedMap || plan.DeferredMoveCount == 0 {
		t.Fatalf("err=%v moveCount=%d awaitsPersistedMap=%t", err, len(plan.Moves), plan.AwaitsPersistedMap)
	}
	merged := plan.Map
	for index, group := range before.Groups {
		if isRaised := merged.Groups[index].Version == merged.Epoch; isRaised != (group.Cell == 1) {
			t.Fatalf("group=%d of cell=%d has isRaised=%t", index, group.Cell, isRaised)
		}
	}
	for lastRegion, expectsMoves := range []bool{false, true} {
		for index, node := range before.Nodes {
			if node.Cell == 0 || node.Region <= lastRegion {
				epochs[clustermap.NodeIndex(index)] = merged.Epoch
			}
		}
		// Not even a repair starts early.
		plan := applyChange(t, merged, Change{PersistedEpochs: epochs, MarkDown: listCellNames(before, 1)[30:31]})
		if len(plan.Moves) > 0 != expectsMoves || plan.AwaitsPersistedMap == expectsMoves {
			t.Errorf("lastRegion=%d: moveCount=%d awaitsPersistedMap=%t", lastRegion, len(plan.Moves), plan.AwaitsPersistedMap)
		}
	}
}
