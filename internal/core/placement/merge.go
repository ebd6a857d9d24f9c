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

// selectSlots returns the slots of group whose current holder satisfies isSelected.
func selectSlots(m *clustermap.Map, group uint32, isSelected func(clustermap.NodeIndex) bool) (selected clustermap.SlotSet) {
	for index, slot := range m.Groups[group].Slots {
		if isSelected(slot.Node) {
			selected = selected.With(index)
		}
	}
	return selected
}
