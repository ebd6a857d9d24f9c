package placement

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// mergeDepartingCells joins each cell without a staying node to the cell with the most free space. Its slots
// then leave by ordinary moves inside one cell, so no protocol needs to know about moves between cells.
func mergeDepartingCells(m *clustermap.Map, freeBytes map[clustermap.NodeIndex]int64) {
	hasStayingNode := make([]bool, countCells(m))
	for _, node := range m.Nodes {
		hasStayingNode[node.Cell] = hasStayingNode[node.Cell] || isStaying(node)
	}
	maxWidths := make([]int, len(hasStayingNode))
	for _, group := range m.Groups {
		maxWidths[group.Cell] = max(maxWidths[group.Cell], group.GetWidth())
	}
	for cell, maxWidth := range maxWidths {
		if maxWidth == 0 || hasStayingNode[cell] {
			continue
		}
		if receiver, isFound := chooseReceivingCell(m, maxWidth, freeBytes); isFound {
			renumberCell(m, cell, receiver)
			m.GatewayWeights = nil
		}
	}
}

// chooseReceivingCell ranks the cells that can hold a group of width by the free space of their fullest region.
func chooseReceivingCell(m *clustermap.Map, width int, freeBytes map[clustermap.NodeIndex]int64) (receiver int, isFound bool) {
	cellBytes := make([][clustermap.RegionCount]int64, countCells(m))
	for index, node := range m.Nodes {
		if node.State == clustermap.StateActive {
			cellBytes[node.Cell][node.Region] += freeBytes[clustermap.NodeIndex(index)]
		}
	}
	for cell, regionBytes := range cellBytes {
		isEmptier := !isFound || slices.Min(regionBytes[:]) > slices.Min(cellBytes[receiver][:])
		if isEmptier && hasActiveMachines(m, cell, width) {
			receiver, isFound = cell, true
		}
	}
	return receiver, isFound
}

func renumberCell(m *clustermap.Map, cell, receiver int) {
	for index := range m.Nodes {
		if m.Nodes[index].Cell == cell {
			m.Nodes[index].Cell = receiver
		}
	}
	for index := range m.Groups {
		if m.Groups[index].Cell == cell {
			m.Groups[index].Cell = receiver
		}
	}
}

// abandonsSilentCells reports whether change accepts data loss, and removes only whole cells in which no node runs.
// Nothing tells a cell that never started from one that is cut off, so only the operator can decide that.
func abandonsSilentCells(current, next *clustermap.Map, change Change) bool {
	for index, before := range current.Nodes {
		after := next.Nodes[index]
		isMerged, isRemoved := after.Cell != before.Cell, after.State == clustermap.StateRemoved
		isRunning := before.State.IsServing() && !change.IsSilent[clustermap.NodeIndex(index)]
		if before.State != clustermap.StateRemoved && (isMerged != isRemoved || isRemoved && isRunning) {
			return false
		}
	}
	return change.AcceptsDataLoss
}

// recreateAbandonedGroups makes each group new whose holders are all removed in next, and that has no other former holder
// outside the removed nodes. No record of it is left, so its next holders have nothing to catch up with, and await no quorum.
func recreateAbandonedGroups(current, next *clustermap.Map) {
	isRemoved := func(node clustermap.NodeIndex) bool { return next.Nodes[node].State == clustermap.StateRemoved }
	hasRemainingNode := make([]bool, countCells(current))
	for index, node := range current.Nodes {
		hasRemainingNode[node.Cell] = hasRemainingNode[node.Cell] || !isRemoved(clustermap.NodeIndex(index))
	}
	for index, before := range current.Groups {
		hasRemainingHolder := slices.ContainsFunc(before.Slots, func(slot clustermap.Slot) bool { return !isRemoved(slot.Node) })
		// Once a slot has moved, any node of the cell may have records.
		if hasRemainingHolder || before.Version != before.Created && hasRemainingNode[before.Cell] {
			continue
		}
		group := &next.Groups[index]
		group.Created, group.Version, group.UnmovedSlots = next.Epoch, next.Epoch, 0
		for slot := range group.Slots {
			group.Slots[slot].Previous = clustermap.NoNode
		}
	}
}

// findGroupsAwaitingMerge is the guard MoveAwaitsMergedMap of spec/cells for a departing cell. It raises the version of the groups
// that next merges, and returns those that may not move yet, because too few of their holders have persisted that version.
//
// The map does not record the merge. But such a group has no staying holder until its first move, so the guard applies to all those.
func findGroupsAwaitingMerge(current, next *clustermap.Map, persistedEpochs map[clustermap.NodeIndex]clustermap.Epoch) map[uint32]bool {
	if persistedEpochs == nil {
		return nil
	}
	isWaiting := map[uint32]bool{}
	hasStayingHolder := func(slot clustermap.Slot) bool {
		return isStaying(next.Nodes[slot.Node]) || slot.Previous != clustermap.NoNode && isStaying(next.Nodes[slot.Previous])
	}
	for index, before := range current.Groups {
		group, after := uint32(index), &next.Groups[index]
		if slices.ContainsFunc(after.Slots, hasStayingHolder) {
			continue
		}
		// After a removal with accepted loss, the remaining holders may be too few to satisfy the guard.
		remaining := selectSlots(next, group, func(node clustermap.NodeIndex) bool { return next.Nodes[node].State != clustermap.StateRemoved })
		if !next.AreReplicasDurable(group, remaining) {
			continue
		}
		if after.Cell != before.Cell {
			after.RaiseVersion(next.Epoch, 0)
		}
		if !next.AreReplicasDurable(group, selectInformedSlots(next, group, after.Version, persistedEpochs)) {
			isWaiting[group] = true
		}
	}
	return isWaiting
}

// findReceivingCells returns the set of the cells into which next merges others.
func findReceivingCells(current, next *clustermap.Map) map[int]bool {
	isReceiver := map[int]bool{}
	for index, group := range current.Groups {
		if cell := next.Groups[index].Cell; cell != group.Cell {
			isReceiver[cell] = true
		}
	}
	return isReceiver
}

// checkMergedCellsRun rejects a merge whose slots could not move, because a group of either cell is silent beyond the
// fault budget. Nothing undoes a merge, and abandonsSilentCells no longer applies after it.
func checkMergedCellsRun(current, next *clustermap.Map, isSilent map[clustermap.NodeIndex]bool) error {
	isReceiver := findReceivingCells(current, next)
	for index, group := range current.Groups {
		if !isReceiver[next.Groups[index].Cell] {
			continue
		}
		if !current.IsWithinFaultBudget(uint32(index), selectSilentSlots(current, next, uint32(index), isSilent)) {
			return fmt.Errorf("cell %d cannot merge, because more than one region plus two machines of group %d are silent: "+
				"start its nodes; a cell in which no node runs is removed only with --accept-data-loss", group.Cell, index)
		}
	}
	return nil
}

// selectSilentSlots returns the slots of group in current whose holder is silent, and is not removed in next.
func selectSilentSlots(current, next *clustermap.Map, group uint32, isSilent map[clustermap.NodeIndex]bool) clustermap.SlotSet {
	return selectSlots(current, group, func(node clustermap.NodeIndex) bool {
		return isSilent[node] && next.Nodes[node].State != clustermap.StateRemoved
	})
}

// selectInformedSlots returns the slots of group whose holder is serving, and has persisted the map of epoch or a later one.
func selectInformedSlots(m *clustermap.Map, group uint32, epoch clustermap.Epoch, persistedEpochs map[clustermap.NodeIndex]clustermap.Epoch) clustermap.SlotSet {
	return selectSlots(m, group, func(node clustermap.NodeIndex) bool {
		return m.Nodes[node].State.IsServing() && persistedEpochs[node] >= epoch
	})
}

// selectSlots returns the slots of group whose current holder satisfies isSelected.
func selectSlots(m *clustermap.Map, group uint32, isSelected func(clustermap.NodeIndex) bool) (selected clustermap.SlotSet) {
	for index, slot := range m.Groups[group].Slots {
		if isSelected(slot.Node) {
			selected = selected.With(index)
		}
	}
	return selected
}
