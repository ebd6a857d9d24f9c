package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const fullNode clustermap.NodeIndex = 1

func planAroundFullNode(t *testing.T, current *clustermap.Map, change placement.Change) *clustermap.Map {
	t.Helper()
	change.FreeBytes = map[clustermap.NodeIndex]int64{}
	for index := range current.Nodes {
		change.FreeBytes[clustermap.NodeIndex(index)] = 1 << 40
	}
	change.FreeBytes[fullNode] = 1 << 20
	plan, err := placement.PlanChange(current, change)
	testsupport.RequireSuccess(t, err)
	return plan.Map
}

// planWithFullNode returns the number of slots that are moving to fullNode after change, and to any node.
func planWithFullNode(t *testing.T, current *clustermap.Map, change placement.Change) (fullCount, totalCount int) {
	t.Helper()
	for _, group := range planAroundFullNode(t, current, change).Groups {
		for _, slot := range group.Slots {
			if slot.Previous != clustermap.NoNode {
				if totalCount++; slot.Node == fullNode {
					fullCount++
				}
			}
		}
	}
	return fullCount, totalCount
}

func TestFullNodeReceivesOnlySlotsThatNoOtherCan(t *testing.T) {
	for nodeCount, needsFullNode := range map[int]bool{6: false, 4: true} {
		current := placementtest.CreateMap(t, 3, nodeCount)
		names := []string{current.Nodes[0].Name}
		for _, change := range []placement.Change{{Drain: names}, {MarkDown: names}} {
			if fullCount, totalCount := planWithFullNode(t, current, change); fullCount > 0 != needsFullNode || totalCount == 0 {
				t.Errorf("nodeCount=%d change=%+v: fullCount=%d totalCount=%d", nodeCount, change, fullCount, totalCount)
			}
		}
	}
}

func TestMoveLeavesReceiverThatHasBecomeFull(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 6)
	plan, err := placement.PlanChange(current, placement.Change{Drain: []string{current.Nodes[0].Name}})
	testsupport.RequireSuccess(t, err)
	if fullCount, _ := planWithFullNode(t, plan.Map, placement.Change{}); fullCount > 0 {
		t.Errorf("fullCount=%d slots are still moving to the full node", fullCount)
	}
}

// Other files take whatever the receiver frees. Only the candidate slots of a node that may return have to wait.
func TestRepairIsPassedOnByReceiverWhoseDiskStaysFull(t *testing.T) {
	current := placementtest.CreateMap(t, 6, 10)
	names := []string{current.Nodes[0].Name}
	for _, change := range []placement.Change{{MarkDown: names}, {Remove: names}} {
		repair, err := placement.PlanChange(current, change)
		testsupport.RequireSuccess(t, err)
		relief, passedCount := planAroundFullNode(t, repair.Map, placement.Change{}), 0
		for index, group := range repair.Map.Groups {
			for slot, before := range group.Slots {
				if before.Node != fullNode || before.Previous == clustermap.NoNode {
					continue
				}
				after := relief.Groups[index].Slots[slot]
				isPassedOn := after.Previous == fullNode && relief.Groups[index].Version == relief.Epoch
				mustWait := change.MarkDown != nil && repair.Map.GetCandidateSlots(uint32(index)).Has(slot)
				if mustWait && after != before || !mustWait && !isPassedOn {
					t.Errorf("change=%+v group=%d slot=%d: before=%+v after=%+v", change, index, slot, before, after)
				} else if isPassedOn {
					passedCount++
				}
			}
		}
		if passedCount == 0 {
			t.Errorf("change=%+v: no slot was passed on", change)
		}
	}
}

// The same for candidate slots, whose source is down and may have a last replica.
func TestRepairLeavesReceiverWhoseDiskStaysFull(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 6)
	plan, err := placement.PlanChange(current, placement.Change{MarkDown: []string{current.Nodes[0].Name}})
	testsupport.RequireSuccess(t, err)
	var violation error
	if fullCount, _ := planWithFullNode(t, plan.Map, placement.Change{}); fullCount > 0 {
		violation = fmt.Errorf("fullCount=%d slots are still moving to the full node", fullCount)
	}
	knownbug.ExpectFailure(t, violation)
}

// Each of the two repairs would otherwise wait for the other, because only one candidate slot of a region moves voluntarily.
func TestTwoCandidateRepairsLeaveFullReceivers(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 8)
	failed := current.Groups[0].Slots[:2]
	plan, err := placement.PlanChange(current, placement.Change{Remove: []string{current.Nodes[failed[0].Node].Name, current.Nodes[failed[1].Node].Name}})
	testsupport.RequireSuccess(t, err)
	repairs, freeBytes := slices.Clone(plan.Map.Groups[0].Slots[:2]), map[clustermap.NodeIndex]int64{}
	for index := range current.Nodes {
		freeBytes[clustermap.NodeIndex(index)] = 1 << 40
	}
	freeBytes[repairs[0].Node], freeBytes[repairs[1].Node] = 0, 0
	for passedSlot, repair := range repairs {
		for range 2 { // The second plan must start no further move.
			plan, err = placement.PlanChange(plan.Map, placement.Change{FreeBytes: freeBytes})
			testsupport.RequireSuccess(t, err)
		}
		slots := plan.Map.Groups[0].Slots
		if slots[passedSlot].Previous != repair.Node || freeBytes[slots[passedSlot].Node] == 0 || passedSlot == 0 && slots[1] != repairs[1] {
			t.Fatalf("slots=%+v, expected only slot=%d of repairs=%+v to be passed on to a node with space", slots[:2], passedSlot, repairs)
		}
		slots[passedSlot].Previous = clustermap.NoNode // The move ends.
	}
}

// Each holder has a part of the records, and other files take whatever either frees.
func TestMoveBetweenTwoFullNodesLeavesItsReceiver(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 8)
	plan, err := placement.PlanChange(current, placement.Change{Drain: []string{current.Nodes[current.Groups[0].Slots[0].Node].Name}})
	testsupport.RequireSuccess(t, err)
	move, freeBytes := plan.Map.Groups[0].Slots[0], map[clustermap.NodeIndex]int64{}
	for index := range current.Nodes {
		freeBytes[clustermap.NodeIndex(index)] = 1 << 40
	}
	freeBytes[move.Node], freeBytes[move.Previous] = 0, 0
	plan, err = placement.PlanChange(plan.Map, placement.Change{FreeBytes: freeBytes})
	testsupport.RequireSuccess(t, err)
	var violation error
	if slot := plan.Map.Groups[0].Slots[0]; freeBytes[slot.Node] == 0 {
		violation = fmt.Errorf("slot=%+v is still moving to a full node", slot)
	}
	knownbug.ExpectFailure(t, violation)
}
