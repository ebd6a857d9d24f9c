package placement

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestSlotsMoveToAnAddedNodeWithItsRegistration(t *testing.T) {
	f := fleet{4, 5, 1, false}
	for _, shouldGrow := range []bool{false, true} {
		first := f.createMap(t)
		addition := planCheckedChange(t, first, Change{Add: f.buildAllRegions(f.nodeCount, 1), Grow: shouldGrow})
		withheldCount, estimatedCount := len(addition.WithheldMoves), EstimateWithheldMoves(addition.Map)
		if len(addition.Moves) > 0 || withheldCount == 0 || addition.DeferredMoveCount < withheldCount || estimatedCount < withheldCount*9/10 {
			t.Errorf("shouldGrow=%t moveCount=%d withheldCount=%d deferredCount=%d estimatedCount=%d",
				shouldGrow, len(addition.Moves), withheldCount, addition.DeferredMoveCount, estimatedCount)
		}
		if waiting := planCheckedChange(t, addition.Map, Change{}); !waiting.IsEmpty() {
			t.Errorf("shouldGrow=%t: moves=%v before any registration", shouldGrow, waiting.Moves)
		}
		started := clustermap.NodeIndex(len(first.Nodes))
		registration := planCheckedChange(t, addition.Map, Change{DiskIDs: map[clustermap.NodeIndex]uint64{started: 1}})
		if len(registration.Moves) < withheldCount/4 || slices.ContainsFunc(registration.Moves, func(move Move) bool { return move.To != started }) {
			t.Errorf("shouldGrow=%t: moves=%v, expected the share of node=%d", shouldGrow, registration.Moves, started)
		}
		if final, _ := completeChange(t, registration.Map, describeRegistration(registration.Map)); EstimateWithheldMoves(final.Map) != 0 {
			t.Errorf("shouldGrow=%t: estimatedCount=%d after every registration", shouldGrow, EstimateWithheldMoves(final.Map))
		}
	}
}

// The moves to each node end before the next one starts.
func TestNodesThatStartInSequenceShareExistingVideos(t *testing.T) {
	f := fleet{9, 10, 1, false}
	for _, addedCount := range []int{3, 8} {
		added := f.buildAllRegions(f.nodeCount, addedCount)
		for name, changes := range map[string][]Change{"one step": {{Add: added, Grow: true}}, "two steps": {{Add: added}, {Grow: true}}} {
			before := f.createMap(t)
			current, totalMoveCount := before, 0
			for _, change := range changes {
				current = planCheckedChange(t, current, change).Map
			}
			grown := current
			for index := len(before.Nodes); index < len(current.Nodes); index++ {
				final, moveCount := completeChange(t, current, Change{DiskIDs: map[clustermap.NodeIndex]uint64{clustermap.NodeIndex(index): 1}})
				current, totalMoveCount = final.Map, totalMoveCount+moveCount
			}
			if necessaryCount := countNecessaryMoves(grown, current); float64(totalMoveCount) > 1.1*necessaryCount {
				t.Errorf("addedCount=%d in %s: moveCount=%d necessaryCount=%v", addedCount, name, totalMoveCount, necessaryCount)
			}
			current.Groups = current.Groups[:len(before.Groups)]
			meanCount := float64(len(before.Groups)*before.UploadWidth) / float64(f.nodeCount+addedCount)
			if maxCount := slices.Max(countNodeSlots(current, before.UploadWidth)); maxCount > 1.08*meanCount {
				t.Errorf("addedCount=%d in %s: a node has maxCount=%v slots of the existing groups, and meanCount=%.1f", addedCount, name, maxCount, meanCount)
			}
		}
	}
}

func TestRepairUsesAnUnregisteredNodeOnlyIfNoOtherCanReceive(t *testing.T) {
	for _, spareCount := range []int{0, 1} {
		f := fleet{4, 4 + spareCount, 1, false}
		first := f.createMap(t)
		added := planCheckedChange(t, first, Change{Add: f.buildNodes("east", f.nodeCount, 1)}).Map
		failed, _ := added.FindNode("east-0")
		repair := planCheckedChange(t, added, Change{MarkDown: []string{"east-0"}})
		hasWrongReceiver := func(move Move) bool { return repair.Map.Nodes[move.To].IsUnregistered != (spareCount == 0) }
		if len(repair.Moves) != len(added.GetNodeGroups(failed)) || slices.ContainsFunc(repair.Moves, hasWrongReceiver) {
			t.Errorf("spareCount=%d moves=%v", spareCount, repair.Moves)
		}
	}
}

func TestReplacementsOfFailedNodesNeedNoRegistration(t *testing.T) {
	f := fleet{4, 4, 1, false}
	for name, change := range map[string]Change{
		"removal":        {Remove: []string{"east-0"}, Add: f.buildNodes("east", f.nodeCount, 1)},
		"rebuilt region": {RebuildRegion: "east", Add: f.buildNodes("east", f.nodeCount, f.nodeCount)},
	} {
		plan := planCheckedChange(t, f.createMap(t), change)
		if diskIDs := describeRegistration(plan.Map).DiskIDs; len(plan.Moves) == 0 || len(diskIDs) > 0 {
			t.Errorf("%s: moveCount=%d unregistered=%v", name, len(plan.Moves), diskIDs)
		}
	}
}

func TestRepairIsPassedOnOnlyToRegisteredNodes(t *testing.T) {
	for _, spareCount := range []int{1, 3} { // With 1, only the unregistered node could receive a slot from the full one.
		f := fleet{4, 4 + spareCount, 1, false}
		added := planCheckedChange(t, f.createMap(t), Change{Add: f.buildNodes("east", f.nodeCount, 1)}).Map
		repair := planCheckedChange(t, added, Change{Remove: []string{"east-0"}})
		fullNode, freeBytes := repair.Moves[0].To, map[clustermap.NodeIndex]int64{}
		for index, node := range added.Nodes {
			if !node.IsUnregistered {
				freeBytes[clustermap.NodeIndex(index)] = 1 << 40
			}
		}
		freeBytes[fullNode] = 0
		relief, err := PlanChange(repair.Map, Change{FreeBytes: freeBytes})
		if err != nil {
			t.Fatal(err)
		}
		for _, move := range repair.Moves {
			for _, slot := range relief.Map.Groups[move.Group].Slots {
				if slot.Node != clustermap.NoNode && added.Nodes[slot.Node].IsUnregistered ||
					spareCount > 1 && slot.Node == fullNode && slot.Previous == move.From {
					t.Fatalf("spareCount=%d fullNode=%d: move=%+v became slot=%+v, expected a registered receiver", spareCount, fullNode, move, slot)
				}
			}
		}
	}
}
