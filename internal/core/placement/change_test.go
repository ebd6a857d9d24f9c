package placement

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func (f fleet) listChanges() map[string]Change {
	next := f.nodeCount + f.nodesPerMachine
	return map[string]Change{
		"add one":      {Add: f.buildNodes("east", next, 1)},
		"add a tenth":  {Add: f.buildAllRegions(next, f.nodeCount/10)},
		"double":       {Add: f.buildAllRegions(next, f.nodeCount)},
		"drain":        {Drain: []string{"east-1"}},
		"mark down":    {MarkDown: []string{"east-1", "west-2"}},
		"replace":      {Add: f.buildNodes("east", next, 1), Remove: []string{"east-1"}},
		"rebuild west": {Add: f.buildNodes("west", next, f.nodeCount), RebuildRegion: "West"},
	}
}

func TestChangesMoveLittleAndEndBalanced(t *testing.T) {
	for _, f := range []fleet{{3, 10, 1, false}, {9, 10, 1, false}, {9, 11, 1, false}, {9, 20, 2, false}, {9, 40, 1, true}, {9, 240, 6, true}} {
		m := f.createMap(t)
		for name, change := range f.listChanges() {
			final, moveCount := completeChange(t, m, change)
			// The repair of a removed node does not wait for the start of an added one.
			repaired, _ := completeChange(t, m, Change{Remove: change.Remove})
			if necessaryCount := countNecessaryMoves(m, repaired.Map) + countNecessaryMoves(repaired.Map, final.Map); float64(moveCount) > 1.2*necessaryCount || final.DeferredMoveCount > 0 {
				t.Errorf("%v, %s: moveCount=%d necessaryCount=%.0f deferredCount=%d", f, name, moveCount, necessaryCount, final.DeferredMoveCount)
			}
			// Slots stay in their cell, so one heavy node that comes or goes shifts its cell's load by up to 7%.
			if _, fraction := measureImbalance(final.Map, f.width); fraction > 0.08 {
				t.Errorf("%v, %s: imbalance=%.3f across cells", f, name, fraction)
			}
			for _, positionCount := range []int{1, clustermap.PrimaryCount, clustermap.CandidateCount, f.width} {
				if slotCount := measureCellImbalance(final.Map, positionCount); slotCount > 4 {
					t.Errorf("%v, %s: positionCount=%d: a node is %.1f slots from its share", f, name, positionCount, slotCount)
				}
			}
		}
	}
}

func TestMovesWaitForAMachine(t *testing.T) {
	f := fleet{9, 10, 1, false}
	// Eight machines remain, so every group needs one that does not exist.
	deferred, _ := completeChange(t, f.createMap(t), Change{MarkDown: []string{"east-0", "east-1"}})
	if deferred.DeferredMoveCount != len(deferred.Map.Groups) {
		t.Errorf("deferredCount=%d, expected %d", deferred.DeferredMoveCount, len(deferred.Map.Groups))
	}
	final, _ := completeChange(t, deferred.Map, Change{Add: f.buildNodes("east", 10, 1)})
	if final.DeferredMoveCount != 0 || len(final.Map.GetNodeGroups(0))+len(final.Map.GetNodeGroups(1)) != 0 {
		t.Errorf("deferredCount=%d after adding a machine", final.DeferredMoveCount)
	}
}

func TestReturningNodeRegainsItsShare(t *testing.T) {
	down := applyChange(t, fleet{9, 10, 1, false}.createMap(t), Change{MarkDown: []string{"east-0"}})
	final, _ := completeChange(t, down.Map, Change{MarkUp: []string{"east-0"}})
	if slotCount, _ := measureImbalance(final.Map, 9); slotCount > 1 {
		t.Errorf("a node is %.1f slots from its share", slotCount)
	}
}

func TestDrainResumesWhenTheNodeReturns(t *testing.T) {
	m, names := fleet{9, 11, 1, false}.createMap(t), []string{"east-0"}
	for _, change := range []Change{{Drain: names}, {MarkDown: names}, {MarkDown: names}} {
		m = applyChange(t, m, change).Map
	}
	final, _ := completeChange(t, m, Change{MarkUp: names})
	if state, groups := final.Map.Nodes[0].State, final.Map.GetNodeGroups(0); state != clustermap.StateDraining || len(groups) > 0 {
		t.Errorf("state=%s groupCount=%d, expected a drained node", state, len(groups))
	}
}

func TestSmallAdditionsFormNewCells(t *testing.T) {
	for _, shouldGrow := range []bool{false, true} {
		f := fleet{9, 94, 1, false}
		m := f.createSingleCellMap(t)
		for nodeCount := f.nodeCount; nodeCount < 220; nodeCount += 3 {
			final, moveCount := completeChange(t, m, Change{Add: f.buildAllRegions(nodeCount, 3), Grow: shouldGrow})
			// Slots of added groups hold no data, so they must not offset the slots that a node loses.
			moved := final.Map.Clone()
			moved.Groups = moved.Groups[:len(m.Groups)]
			if necessaryCount := countNecessaryMoves(m, moved); float64(moveCount) > 1.2*necessaryCount || moveCount > 3*len(m.Regions)*groupsPerNode*f.width*6/5 {
				t.Fatalf("shouldGrow=%t nodeCount=%d: moveCount=%d necessaryCount=%.0f", shouldGrow, nodeCount, moveCount, necessaryCount)
			}
			m = final.Map
			for cell := range m.GetCellCount() {
				nodes := m.GetCellNodes(cell, 0)
				if isIdle := len(m.GetNodeGroups(nodes[0])) == 0; len(nodes) > maxCellSize || isIdle != (len(nodes) <= f.width) {
					t.Fatalf("shouldGrow=%t nodeCount=%d: cell=%d has cellNodeCount=%d isIdle=%t", shouldGrow, nodeCount, cell, len(nodes), isIdle)
				}
			}
		}
		if slotCount, _ := measureImbalance(m, f.width); m.GetCellCount() != 3 || slotCount > 4 {
			t.Errorf("shouldGrow=%t: cellCount=%d, and a node is %.1f slots from its share", shouldGrow, m.GetCellCount(), slotCount)
		}
	}
}

func TestReplacementJoinsAFullCell(t *testing.T) {
	f := fleet{9, maxCellSize, 1, false}
	plan := applyChange(t, f.createSingleCellMap(t), Change{Add: f.buildNodes("east", maxCellSize, 1), Remove: []string{"east-0"}})
	if plan.AddedCellCount != 0 || plan.AddedGroupCount != 0 {
		t.Errorf("addedCellCount=%d addedGroupCount=%d, expected 0", plan.AddedCellCount, plan.AddedGroupCount)
	}
}

func TestFailureOfTheNewNodeKeepsThePreviousOneListed(t *testing.T) {
	f := fleet{9, 12, 1, false}
	for name, testCase := range map[string]struct {
		change     Change
		isReversed bool
	}{
		"active previous node":   {Change{Add: f.buildNodes("east", 12, 1)}, true},
		"draining previous node": {Change{Drain: []string{"east-0"}}, false},
	} {
		first := applyChange(t, f.createMap(t), testCase.change)
		for _, move := range first.Moves {
			second := applyChange(t, first.Map, Change{MarkDown: []string{first.Map.Nodes[move.To].Name}})
			slot, isReversed := second.Map.Groups[move.Group].Slots[move.Slot], testCase.isReversed || first.Map.GetCandidateSlots(0).Has(move.Slot)
			if slot.Node == move.To || (slot.Node == move.From) != isReversed || (slot.Previous == move.From) == isReversed {
				t.Errorf("%s: move=%+v became slot=%+v", name, move, slot)
			}
		}
	}
}

func TestEndMovesIgnoresStaleAndInvalidReports(t *testing.T) {
	plan := applyChange(t, fleet{9, 10, 1, false}.createMap(t), Change{Drain: []string{"east-0"}})
	m, move, before := plan.Map, plan.Moves[0], plan.Map.Encode()
	invalid := []MoveEnd{{move.Group, move.Slot, m.Epoch - 1}, {move.Group, 26, m.Epoch}, {move.Group, 27, m.Epoch}, {move.Group, -1, m.Epoch}, {1 << 31, 0, m.Epoch}}
	if next, isChanged := EndMoves(m, invalid); isChanged || next != m {
		t.Errorf("invalid reports changed the map")
	}
	next, isChanged := EndMoves(m, append(invalid, MoveEnd{move.Group, move.Slot, m.Epoch}))
	group := next.Groups[move.Group]
	if !isChanged || next.Epoch != m.Epoch+1 || group.Version != m.Epoch || group.Slots[move.Slot].Previous != clustermap.NoNode || !bytes.Equal(m.Encode(), before) {
		t.Errorf("isChanged=%t epoch=%d group=%+v", isChanged, next.Epoch, group)
	}
}

func TestGrowthSteersUploadsInsteadOfMovingVideos(t *testing.T) {
	for _, testCase := range []struct{ nodeCount, addedCount, expectedCellCount int }{{10, 10, 0}, {80, 12, 1}, {80, 40, 3}, {80, 160, 10}} {
		f := fleet{9, testCase.nodeCount, 1, false}
		m := f.createMap(t)
		plan := applyChange(t, m, Change{Add: f.buildAllRegions(f.nodeCount, testCase.addedCount), Grow: true})
		if len(plan.Moves) > 0 || plan.AddedGroupCount != groupsPerNode*testCase.addedCount || plan.AddedCellCount != testCase.expectedCellCount {
			t.Errorf("%+v: moveCount=%d addedGroups=%d addedCells=%d", testCase, len(plan.Moves), plan.AddedGroupCount, plan.AddedCellCount)
		}
		next := applyChange(t, plan.Map, Change{Add: f.buildAllRegions(1000, 1), Grow: true}).Map
		grown, last := len(plan.Map.Groups)-1, len(next.Groups)-1
		if plan.Map.Groups[grown].UploadWeight != 2*m.Groups[0].UploadWeight || next.Groups[last].UploadWeight != 2*next.Groups[grown].UploadWeight {
			t.Errorf("%+v: only the latest groups should have twice the upload weight", testCase)
		}
	}
}

func TestImpossibleChangesNameTheCause(t *testing.T) {
	f := fleet{9, 10, 1, false}
	m := applyChange(t, f.createMap(t), Change{Remove: []string{"west-0"}, MarkDown: []string{"central-0"}}).Map
	for expectedMessage, change := range map[string]Change{
		"not in the cluster map":   {Drain: []string{"north-0"}},
		"both draining and remove": {Drain: []string{"east-0"}, Remove: []string{"east-0"}},
		"was removed":              {MarkUp: []string{"west-0"}},
		"cannot be drained":        {Drain: []string{"central-0"}},
		"never reused":             {Add: f.buildNodes("west", 0, 1)},
		"add 1 more":               {Drain: []string{"east-0", "east-1"}},
		`8 other machines`:         {Remove: []string{"west-1"}},
		"add 4 more":               {RebuildRegion: "east", Add: f.buildNodes("east", 10, 5)},
		`region "north"`:           {RebuildRegion: "north"},
		"could lose videos":        {Remove: []string{"east-0", "east-1", "west-1"}, Add: f.buildAllRegions(10, 2)},
	} {
		if _, err := PlanChange(m, change); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("err=%v, expected %q", err, expectedMessage)
		}
	}
	// A sibling on the same machine cannot take over a slot.
	if _, err := PlanChange(fleet{9, 18, 2, false}.createMap(t), Change{Drain: []string{"east-0"}}); err == nil {
		t.Error("a drain without a spare machine was accepted")
	}
}

func TestRebuiltRegionMayReuseMachineNames(t *testing.T) {
	f := fleet{9, 9, 1, false}
	nodes := f.buildNodes("east", 0, 9)
	for index := range nodes {
		nodes[index].Name += "-new"
	}
	if plan := applyChange(t, f.createMap(t), Change{RebuildRegion: "east", Add: nodes}); len(plan.Moves) != 9*len(plan.Map.Groups) {
		t.Errorf("moveCount=%d", len(plan.Moves))
	}
}

// drawChange returns a change that may be invalid for m.
func drawChange(t *rapid.T, f fleet, m *clustermap.Map) Change {
	node := rapid.SampledFrom(m.Nodes).Draw(t, "node")
	names, region := []string{node.Name}, m.Regions[node.Region]
	added := f.buildNodes(region, len(m.Nodes)*f.nodesPerMachine, rapid.IntRange(1, 3).Draw(t, "addedCount"))
	sibling := added[0]
	sibling.Machine = m.Machines[node.Machine]
	changes := []Change{
		{}, {Drain: names}, {MarkDown: names}, {MarkUp: names}, {Remove: names}, {Remove: names, Add: added},
		{Add: added}, {Add: added, Grow: true}, {Add: []NodeSpec{sibling}}, {Grow: true, MarkDown: names},
		{RebuildRegion: region, Add: f.buildNodes(region, len(m.Nodes)*f.nodesPerMachine, f.nodeCount), Grow: true},
	}
	return changes[rapid.IntRange(0, len(changes)-1).Draw(t, "changeIndex")]
}

// applyRandomChanges checks each plan, and returns the last map and the change that marks its down nodes up and registers
// its added ones. If startsLate, those may stay unregistered during later changes.
func applyRandomChanges(t *rapid.T, startsLate bool) (*clustermap.Map, Change) {
	f := fleet{width: rapid.IntRange(3, 9).Draw(t, "width"), nodesPerMachine: rapid.IntRange(1, 2).Draw(t, "nodesPerMachine")}
	f.nodeCount = (f.width + rapid.IntRange(0, 4).Draw(t, "spareCount")) * f.nodesPerMachine
	f.hasMixedWeights = rapid.Bool().Draw(t, "hasMixedWeights")
	m := f.createMap(t)
	for range rapid.IntRange(1, 15).Draw(t, "stepCount") {
		before, change := m.Encode(), drawChange(t, f, m)
		plan, err := PlanChange(m, change)
		if !bytes.Equal(m.Encode(), before) || err != nil && strings.Contains(err.Error(), "invalid cluster map") {
			t.Fatalf("PlanChange modified its input or built an invalid map: err=%v", err)
		}
		if err != nil {
			continue
		}
		checkPlan(t, m, plan)
		if registration := describeJoins(plan.Map); len(registration.DiskIDs) > 0 && (!startsLate || rapid.Bool().Draw(t, "starts")) {
			plan = planCheckedChange(t, plan.Map, registration)
		}
		ends, stride := listMoveEnds(plan.Map), rapid.IntRange(1, 4).Draw(t, "endStride")
		m, _ = EndMoves(plan.Map, slices.DeleteFunc(ends, func(end MoveEnd) bool { return (int(end.Group)+end.Slot)%stride != 0 }))
	}
	return m, describeRecovery(m)
}

// describeRecovery returns the change in which all nodes start. All accepted changes complete after it.
func describeRecovery(m *clustermap.Map) Change {
	recovery := describeJoins(m)
	for _, node := range m.Nodes {
		if node.State == clustermap.StateDown {
			recovery.MarkUp = append(recovery.MarkUp, node.Name)
		}
	}
	return recovery
}

func TestRandomChangeSequencesKeepInvariantsAndConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { checkRandomChangesConverge(t, false) })
}

func TestRandomChangeSequencesWithLateStartsKeepInvariantsAndConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { checkRandomChangesConverge(t, true) })
}

// checkRandomChangesConverge takes startsLate as a parameter, because another draw would change the case of each recorded seed.
func checkRandomChangesConverge(t *rapid.T, startsLate bool) {
	m, recovery := applyRandomChanges(t, startsLate)
	final, _ := completeChange(t, m, recovery)
	checkOnlyActiveNodesHoldSlots(t, final.Map)
}

func BenchmarkPlanChange(b *testing.B) {
	for _, f := range []fleet{{9, 10, 1, false}, {9, 800, 20, true}, {9, 3334, 1, true}} {
		m, changes := f.createMap(b), f.listChanges()
		for _, name := range slices.Sorted(maps.Keys(changes)) {
			b.Run(f.String()+"/"+name, func(b *testing.B) {
				for b.Loop() {
					if _, err := PlanChange(m, changes[name]); err != nil {
						b.Fatal(err)
					}
				}
				final, moveCount := completeChange(b, m, changes[name])
				_, fraction := measureImbalance(final.Map, m.UploadWidth)
				b.ReportMetric(float64(moveCount)/countNecessaryMoves(m, final.Map), "moves/necessary")
				b.ReportMetric(100*fraction, "imbalance-%")
			})
		}
	}
}
