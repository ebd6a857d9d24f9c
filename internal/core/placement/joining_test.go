package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestSlotsMoveToAnAddedNodeWhenItJoins(t *testing.T) {
	f := fleet{4, 5, 1, false}
	for _, shouldGrow := range []bool{false, true} {
		first := f.createMap(t)
		addition := planCheckedChange(t, first, Change{Add: f.buildAllRegions(f.nodeCount, 1), Grow: shouldGrow})
		join, err := PlanJoin(addition.Map, Change{})
		moveCount, estimatedCount := len(join.Moves), EstimateJoiningSlots(addition.Map)
		if err != nil || len(addition.Moves)+addition.AddedGroupCount > 0 || moveCount == 0 || estimatedCount < moveCount*9/10 || shouldGrow != (join.AddedGroupCount > 0) {
			t.Errorf("shouldGrow=%t err=%v: the addition has moveCount=%d groupCount=%d, and the join moveCount=%d estimatedCount=%d groupCount=%d",
				shouldGrow, err, len(addition.Moves), addition.AddedGroupCount, moveCount, estimatedCount, join.AddedGroupCount)
		}
		if waiting := planCheckedChange(t, addition.Map, Change{}); !waiting.IsEmpty() {
			t.Errorf("shouldGrow=%t: moves=%v before any join", shouldGrow, waiting.Moves)
		}
		started := clustermap.NodeIndex(len(first.Nodes))
		firstJoin := planCheckedChange(t, addition.Map, Change{DiskIDs: map[clustermap.NodeIndex]uint64{started: 1}})
		if len(firstJoin.Moves) < moveCount/4 || slices.ContainsFunc(firstJoin.Moves, func(move Move) bool { return move.To != started }) {
			t.Errorf("shouldGrow=%t: moves=%v, expected the share of node=%d", shouldGrow, firstJoin.Moves, started)
		}
		if final, _ := completeChange(t, firstJoin.Map, describeJoins(firstJoin.Map)); EstimateJoiningSlots(final.Map) != 0 {
			t.Errorf("shouldGrow=%t: estimatedCount=%d after every join", shouldGrow, EstimateJoiningSlots(final.Map))
		}
	}
}

func TestNodeThatWasMarkedDownBeforeItsStartJoinsAsActive(t *testing.T) {
	f := fleet{4, 5, 1, false}
	added := f.buildNodes("east", f.nodeCount, 1)
	current := planCheckedChange(t, planCheckedChange(t, f.createMap(t), Change{Add: added}).Map, Change{MarkDown: []string{added[0].Name}}).Map
	if join := planCheckedChange(t, current, describeJoins(current)); len(join.Moves) == 0 {
		t.Errorf("node=%+v gets no slot", join.Map.Nodes[len(current.Nodes)-1])
	}
}

// Release 0.6.0 cannot store that a node brings groups.
func TestGrowthByAddedNodesNeedsAFinalizedUpgrade(t *testing.T) {
	f := fleet{4, 5, 1, false}
	current, added := f.createMap(t).Clone(), f.buildAllRegions(f.nodeCount, 2)
	current.FormatVersion = clustermap.FormatVersion3
	if _, err := PlanChange(current, Change{Add: added, Grow: true}); !strings.Contains(fmt.Sprint(err), "coralreel cluster upgrade") {
		t.Errorf("err=%v, expected the advice to finalize the upgrade", err)
	}
	if grown := applyChange(t, applyChange(t, current, Change{Add: added}).Map, Change{Grow: true}); grown.AddedGroupCount == 0 {
		t.Error("a growth after the join adds no group")
	}
}

// Without groups, the moves to each node end before the next one starts. With them, the leader lets the nodes join together.
func TestAddedNodesShareExistingVideos(t *testing.T) {
	f := fleet{9, 10, 1, false}
	for _, addedCount := range []int{3, 8} {
		added := f.buildAllRegions(f.nodeCount, addedCount)
		for name, changes := range map[string][]Change{
			"sequence": {{Add: added}}, "one step": {{Add: added, Grow: true}}, "two steps": {{Add: added}, {Grow: true}},
		} {
			before := f.createMap(t)
			current, totalMoveCount := before, 0
			for _, change := range changes {
				current = planCheckedChange(t, current, change).Map
			}
			for index := len(before.Nodes); index < len(current.Nodes); index++ {
				join := Change{DiskIDs: map[clustermap.NodeIndex]uint64{clustermap.NodeIndex(index): 1}}
				if current.Nodes[index].GrowsOnJoin {
					join = describeJoins(current)
				}
				final, moveCount := completeChange(t, current, join)
				current, totalMoveCount = final.Map, totalMoveCount+moveCount
			}
			if isGrown := len(current.Groups) > len(before.Groups); isGrown != changes[len(changes)-1].Grow {
				t.Errorf("addedCount=%d in %s: isGrown=%t", addedCount, name, isGrown)
			}
			current.Groups = current.Groups[:len(before.Groups)]
			if necessaryCount := countNecessaryMoves(before, current); float64(totalMoveCount) > 1.1*necessaryCount {
				t.Errorf("addedCount=%d in %s: moveCount=%d necessaryCount=%v", addedCount, name, totalMoveCount, necessaryCount)
			}
			meanCount := float64(len(before.Groups)*before.UploadWidth) / float64(f.nodeCount+addedCount)
			if maxCount := slices.Max(countNodeSlots(current, before.UploadWidth)); maxCount > 1.08*meanCount {
				t.Errorf("addedCount=%d in %s: a node has maxCount=%v slots of the existing groups, and meanCount=%.1f", addedCount, name, maxCount, meanCount)
			}
		}
	}
}

// Nodes that start more than repair.delay apart join one by one. The first brings all groups, whose young slots then move too.
func TestNodesThatBringGroupsOneByOneMoveNoExistingSlotTwice(t *testing.T) {
	f := fleet{9, 10, 1, false}
	before := f.createMap(t)
	current := planCheckedChange(t, before, Change{Add: f.buildAllRegions(f.nodeCount, 8), Grow: true}).Map
	existingMoveCount := 0
	for index := len(before.Nodes); index < len(current.Nodes); index++ {
		plan := planCheckedChange(t, current, Change{DiskIDs: map[clustermap.NodeIndex]uint64{clustermap.NodeIndex(index): 1}})
		for ; !plan.IsEmpty(); plan = planCheckedChange(t, current, Change{}) {
			existingMoveCount += len(slices.DeleteFunc(plan.Moves, func(move Move) bool { return int(move.Group) >= len(before.Groups) }))
			current, _ = EndMoves(plan.Map, listMoveEnds(plan.Map))
		}
	}
	if slotCounts := countNodeSlots(current, f.width); slices.Min(slotCounts) != groupsPerNode*9 || slices.Max(slotCounts) != groupsPerNode*9 {
		t.Errorf("slotCounts=%v, expected those of groupsPerNode=%d", slotCounts, groupsPerNode)
	}
	current.Groups = current.Groups[:len(before.Groups)]
	if necessaryCount := countNecessaryMoves(before, current); float64(existingMoveCount) > 1.1*necessaryCount {
		t.Errorf("existingMoveCount=%d necessaryCount=%v", existingMoveCount, necessaryCount)
	}
}

func TestSlotsOfAFailedNodeWaitForAJoinOnlyIfNoOtherNodeCanReceive(t *testing.T) {
	for _, spareCount := range []int{0, 1} {
		f := fleet{4, 4 + spareCount, 1, false}
		first := f.createMap(t)
		added := planCheckedChange(t, first, Change{Add: f.buildNodes("east", f.nodeCount, 1)}).Map
		failed, _ := added.FindNode("east-0")
		slotCount := len(added.GetNodeGroups(failed))
		repair := planCheckedChange(t, added, Change{MarkDown: []string{"east-0"}})
		join := planCheckedChange(t, repair.Map, describeJoins(repair.Map))
		if len(repair.Moves) != spareCount*slotCount || spareCount == 0 && len(join.Moves) != slotCount {
			t.Errorf("spareCount=%d slotCount=%d: moveCount=%d before the join, and %d with it", spareCount, slotCount, len(repair.Moves), len(join.Moves))
		}
	}
}

func TestNodesOfARebuiltRegionGetItsSlotsAtOnce(t *testing.T) {
	f := fleet{4, 4, 1, false}
	plan := planCheckedChange(t, f.createMap(t), Change{RebuildRegion: "east", Add: f.buildNodes("east", f.nodeCount, f.nodeCount)})
	if diskIDs := describeJoins(plan.Map).DiskIDs; len(plan.Moves) == 0 || len(diskIDs) > 0 {
		t.Errorf("moveCount=%d joining=%v", len(plan.Moves), diskIDs)
	}
}

func TestRepairIsPassedOnOnlyToRegisteredNodes(t *testing.T) {
	for _, spareCount := range []int{1, 3} { // With 1, only the unregistered node could receive a slot from the full one.
		f := fleet{4, 4 + spareCount, 1, false}
		added := planCheckedChange(t, f.createMap(t), Change{Add: f.buildNodes("east", f.nodeCount, 1)}).Map
		repair := planCheckedChange(t, added, Change{Remove: []string{"east-0"}})
		fullNode, freeBytes := repair.Moves[0].To, map[clustermap.NodeIndex]int64{}
		for index, node := range added.Nodes {
			if !node.IsJoining {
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
				if slot.Node != clustermap.NoNode && added.Nodes[slot.Node].IsJoining ||
					spareCount > 1 && slot.Node == fullNode && slot.Previous == move.From {
					t.Fatalf("spareCount=%d fullNode=%d: move=%+v became slot=%+v, expected a registered receiver", spareCount, fullNode, move, slot)
				}
			}
		}
	}
}
