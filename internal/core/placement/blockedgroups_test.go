package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// buildLossRemoval returns the removal of the last lostCount nodes of each region of f, which are silent.
func buildLossRemoval(f fleet, m *clustermap.Map, lostCount int) Change {
	removal := Change{AcceptsDataLoss: true, IsSilent: map[clustermap.NodeIndex]bool{}}
	for _, spec := range f.buildAllRegions(f.nodeCount-lostCount, lostCount) {
		node, _ := m.FindNode(spec.Name)
		removal.Remove, removal.IsSilent[node] = append(removal.Remove, spec.Name), true
	}
	return removal
}

// listDeadlockedGroups returns the groups that have a removed candidate, and lack more candidates than the fault budget.
func listDeadlockedGroups(m *clustermap.Map) (groups []int) {
	for index, group := range m.Groups {
		var removed, unsynced clustermap.SlotSet
		for slot := range m.GetCandidateSlots(uint32(index)).All() {
			if holders := group.Slots[slot]; m.Nodes[holders.Node].State == clustermap.StateRemoved {
				removed = removed.With(slot)
			} else if holders.Previous != clustermap.NoNode && m.Nodes[holders.Previous].State == clustermap.StateRemoved {
				unsynced = unsynced.With(slot)
			}
		}
		if removed != 0 && !m.IsWithinFaultBudget(uint32(index), removed|unsynced) {
			groups = append(groups, index)
		}
	}
	return groups
}

func TestAdditionAfterLossReservesMachinesForLostSlots(t *testing.T) {
	for width := clustermap.MinWidth; width <= 9; width++ {
		for nodeCount := width; nodeCount <= width+2; nodeCount++ {
			for lostCount := 2; lostCount < nodeCount; lostCount++ {
				f := fleet{width, nodeCount, 1, false}
				current := f.createMap(t)
				removal := buildLossRemoval(f, current, lostCount)
				current = applyChange(t, current, Change{Add: f.buildAllRegions(nodeCount, lostCount), IsSilent: removal.IsSilent}).Map
				current = applyChange(t, current, Change{IsSilent: removal.IsSilent}).Map
				if groups := listDeadlockedGroups(applyChange(t, current, removal).Map); len(groups) > 0 {
					t.Errorf("%v lostCount=%d: deadlocked groups=%v", f, lostCount, groups)
				}
			}
		}
	}
}

// The moves of the addition have started before the loss, so they occupy the new machines.
func TestRemovalThatWouldDeadlockIsRefusedUntilMachinesAreAdded(t *testing.T) {
	const lostCount = 3
	f := fleet{4, 4, 1, false}
	current := applyChange(t, f.createMap(t), Change{Add: f.buildAllRegions(f.nodeCount, lostCount)}).Map
	removal := buildLossRemoval(f, current, lostCount)
	if _, err := PlanChange(current, removal); err == nil || !strings.Contains(err.Error(), "add a machine") || !strings.Contains(err.Error(), "--replace") {
		t.Fatalf("err=%v, expected a refusal that names both remedies", err)
	}
	current = applyChange(t, current, Change{Add: f.buildAllRegions(f.nodeCount+lostCount, 1), IsSilent: removal.IsSilent}).Map
	if groups := listDeadlockedGroups(applyChange(t, current, removal).Map); len(groups) > 0 {
		t.Errorf("deadlocked groups=%v", groups)
	}
}

func TestDrainInBlockedGroupsWaitsUntilSilentNodesReturn(t *testing.T) {
	f := fleet{4, 5, 1, false}
	current := f.createMap(t)
	drained, _ := current.FindNode("east-0")
	draining := applyChange(t, current, Change{Drain: []string{"east-0"}, IsSilent: buildLossRemoval(f, current, 4).IsSilent})
	if slices.ContainsFunc(draining.Moves, func(move Move) bool { return move.From == drained }) {
		t.Errorf("moves=%v, expected none from node=%d", draining.Moves, drained)
	}
	if final, _ := completeChange(t, draining.Map, Change{}); len(final.Map.GetNodeGroups(drained)) > 0 {
		t.Errorf("the drained node is listed in groups=%v", final.Map.GetNodeGroups(drained))
	}
}
