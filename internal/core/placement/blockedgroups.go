package placement

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// A group is blocked while it lacks more candidates than the fault budget, and one of them does not answer. No receiver can
// synchronize then, so no move ends. A move from a running node occupies two machines, so it can deadlock the group: the
// slot of a removed candidate waits for one of those machines, and the move waits for that slot to get a holder that answers.

// lacksCandidateQuorum reports whether the candidate slots of group that have an absent current or previous holder
// exceed the fault budget.
func lacksCandidateQuorum(m *clustermap.Map, group uint32, isAbsent func(clustermap.NodeIndex) bool) bool {
	var missing clustermap.SlotSet
	for index := range m.GetCandidateSlots(group).All() {
		if slot := m.Groups[group].Slots[index]; isAbsent(slot.Node) || slot.Previous != clustermap.NoNode && isAbsent(slot.Previous) {
			missing = missing.With(index)
		}
	}
	return !m.IsWithinFaultBudget(group, missing)
}

// reservesSpareMachines reports whether the machines without a slot of group must stay available for the slots of its
// silent holders in the pool's region, because the group is blocked.
func (p *pool) reservesSpareMachines(group uint32) bool {
	return slices.ContainsFunc(p.getSlots(group), func(slot clustermap.Slot) bool { return p.isSilent[slot.Node] }) &&
		lacksCandidateQuorum(p.m, group, func(node clustermap.NodeIndex) bool {
			return p.isSilent[node] || !p.m.Nodes[node].State.IsServing()
		})
}

// checkRemovalUnblocksGroups rejects a removal after which a blocked group has no receiver for the slot of a removed
// candidate. next must contain the moves of the removal.
func checkRemovalUnblocksGroups(current, next *clustermap.Map) error {
	isRemoved := func(node clustermap.NodeIndex) bool { return next.Nodes[node].State == clustermap.StateRemoved }
	isNewlyRemoved := func(node clustermap.NodeIndex) bool {
		return node != clustermap.NoNode && isRemoved(node) && current.Nodes[node].State != clustermap.StateRemoved
	}
	for index, before := range current.Groups {
		group := uint32(index)
		isAffected := slices.ContainsFunc(before.Slots, func(slot clustermap.Slot) bool { return isNewlyRemoved(slot.Node) || isNewlyRemoved(slot.Previous) })
		if !isAffected || !lacksCandidateQuorum(next, group, isRemoved) {
			continue
		}
		for slot := range next.GetCandidateSlots(group).All() {
			if holder := next.Groups[group].Slots[slot].Node; isRemoved(holder) {
				node := next.Nodes[holder]
				return fmt.Errorf("group %d could never catch up: no machine of cell %d in region %q is free for the slot of node %q, "+
					"and the group's moves cannot end without that slot: add a machine there and start it first, or start the lost nodes with --replace",
					group, node.Cell, next.Regions[node.Region], node.Name)
			}
		}
	}
	return nil
}
