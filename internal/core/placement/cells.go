package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// maxCellSize is the most nodes per region that a cell takes. Only small additions and very unequal
// weights make a cell that much larger than getPreferredCellSize.
const maxCellSize = 100

// getPreferredCellSize returns the nodes per region of a new cell. A node is connected to its whole
// cell, so the size sets the cost of a start and of an idle node. A smaller one would leave too few
// nodes to share the slots of a failed one. See journal/cell-size.md.
func getPreferredCellSize(width int) int { return max(16, 2*width-2) }

// getSplitCellSize returns the size beyond which nodes are divided into more cells.
func getSplitCellSize(width int) int { return getPreferredCellSize(width) * 3 / 2 }

// getMinCellSize returns the nodes per region with which added nodes form a cell.
func getMinCellSize(width int) int { return getSplitCellSize(width) / 2 }

// groupsPerNode is the number of groups per node of one region. At width 9 a
// node of mean weight holds 108 slots, so one slot is under 1% of its share.
const groupsPerNode = 12

// Every cell has groups in proportion to its capacity, so equal upload weights
// fill all nodes evenly. The groups of the latest growth step get twice the
// weight: new machines catch up, and fresh videos still reach the whole fleet.
const (
	baseUploadWeight   = 100
	growthUploadWeight = 2 * baseUploadWeight
)

// countCells is Map.GetCellCount for a map that is still being modified.
func countCells(m *clustermap.Map) int {
	cellCount := 0
	for _, node := range m.Nodes {
		cellCount = max(cellCount, node.Cell+1)
	}
	return cellCount
}

// needsNewCells reports whether the added nodes can form cells of their own at once, and should:
// because they overflow the existing cells, or because they are to fill with new groups. Spread over
// many cells, they would be too few in each to hold its new groups, and old slots would move.
func needsNewCells(current, next *clustermap.Map, added regionNodes, shouldGrow bool) bool {
	heldNodeCount, _ := DescribeHeldCell(current)
	cellCount := current.CountUsedCells() - min(heldNodeCount, 1)
	maxNodeCount := clustermap.RegionCount * cellCount * getSplitCellSize(next.UploadWidth)
	return canFormCell(next, added) && (shouldGrow || countStayingNodes(next)-heldNodeCount > maxNodeCount)
}

func canFormCell(m *clustermap.Map, members regionNodes) bool {
	for _, nodes := range members {
		if len(nodes) < getMinCellSize(m.UploadWidth) || countMachines(m, nodes) <= m.UploadWidth {
			return false
		}
	}
	return true
}

func countStayingNodes(m *clustermap.Map) int {
	nodeCount := 0
	for _, node := range m.Nodes {
		if isStaying(node) {
			nodeCount++
		}
	}
	return nodeCount
}

// createCells divides nodes into new cells, numbered from firstCell. It uses fewer, larger cells if
// that is needed to give each one a spare machine or, up to maxCellSize, to fill its heaviest machine.
func createCells(m *clustermap.Map, nodes regionNodes, firstCell int) {
	nodeCount, cellCount := min(len(nodes[0]), len(nodes[1]), len(nodes[2])), 1
	if preferredSize := getPreferredCellSize(m.UploadWidth); nodeCount > getSplitCellSize(m.UploadWidth) {
		cellCount = (nodeCount + preferredSize/2) / preferredSize
	}
	for {
		hasEnoughMachines, canFillMachines := partitionNodes(m, nodes, firstCell, cellCount)
		nextCount := cellCount - max(1, cellCount/16)
		if nextCount == 0 || hasEnoughMachines && (canFillMachines || nodeCount > nextCount*maxCellSize) {
			return
		}
		cellCount = nextCount
	}
}

// partitionNodes reports whether every cell got enough machines, and whether each can fill all of them.
func partitionNodes(m *clustermap.Map, nodes regionNodes, firstCell, cellCount int) (hasEnoughMachines, canFillMachines bool) {
	hasEnoughMachines, canFillMachines = true, true
	for _, nodes := range nodes {
		loads := make([]cellLoad, cellCount)
		for index := range loads {
			loads[index] = cellLoad{cell: firstCell + index, groupCount: 1, machineWeights: make(map[int]float64)}
		}
		for _, index := range sortByDescendingWeight(m, nodes) {
			load := chooseCell(loads, m.Nodes[index].Machine, m.UploadWidth)
			m.Nodes[index].Cell = load.cell
			load.addNode(m.Nodes[index])
		}
		requiredCount := min(m.UploadWidth+1, countMachines(m, nodes))
		for _, load := range loads {
			hasEnoughMachines = hasEnoughMachines && len(load.machineWeights) >= requiredCount
			canFillMachines = canFillMachines && load.canFillMachines(m.UploadWidth)
		}
	}
	return hasEnoughMachines, canFillMachines
}

// joinCells assigns added nodes to the cells that lack capacity most, and reports
// whether a cell was full. If all are, the nodes start a new cell, which gets
// groups once it has enough machines. Splitting a cell instead would move about
// half of its slots, because every group draws its holders from the whole cell.
func joinCells(current, next *clustermap.Map, added regionNodes, rebuiltRegion int) (hasFullCell bool) {
	cellWeights := make([][clustermap.RegionCount]float64, current.GetCellCount())
	for _, node := range current.Nodes {
		if isStaying(node) {
			cellWeights[node.Cell][node.Region] += float64(node.Weight)
		}
	}
	for region, nodes := range added {
		loads := make([]cellLoad, current.GetCellCount())
		for cell := range loads {
			requiredWeight := slices.Min(slices.Delete(slices.Clone(cellWeights[cell][:]), region, region+1))
			loads[cell] = cellLoad{cell: cell, requiredWeight: requiredWeight, machineWeights: make(map[int]float64)}
		}
		widths := make([]int, len(loads))
		for _, group := range current.Groups {
			loads[group.Cell].groupCount++
			widths[group.Cell] = max(widths[group.Cell], group.GetWidth())
		}
		for _, node := range next.Nodes[:len(current.Nodes)] {
			if node.Region == region && node.State == clustermap.StateActive {
				loads[node.Cell].addNode(node)
			}
		}
		nodes = sortByDescendingWeight(next, nodes)
		var replaced []clustermap.NodeIndex
		if region == rebuiltRegion {
			replaced = matchRemovedNodes(current, next, region, nodes)
		} else if canReplaceRegion(next, nodes, loads, widths) {
			for cell, width := range widths {
				loads[cell].replacementWidth = width
			}
		}
		for rank, index := range nodes {
			node := &next.Nodes[index]
			if rank < len(replaced) {
				node.Cell = current.Nodes[replaced[rank]].Cell
				loads[node.Cell].addNode(*node)
				continue
			}
			openLoads := slices.DeleteFunc(slices.Clone(loads), func(load cellLoad) bool { return load.isFull(next.UploadWidth) })
			hasFullCell = hasFullCell || len(openLoads) < len(loads)
			if len(openLoads) == 0 {
				loads = append(loads, cellLoad{cell: len(loads), machineWeights: make(map[int]float64)})
				openLoads = loads[len(loads)-1:]
			}
			node.Cell = chooseCell(selectCellsLackingReplacement(openLoads, node.Machine), node.Machine, next.UploadWidth).cell
			loads[node.Cell].addNode(*node)
			loads[node.Cell].addReplacementMachine(node.Machine)
		}
	}
	return hasFullCell
}

// joinCell assigns all added nodes to one existing cell.
func joinCell(current, next *clustermap.Map, cell int) error {
	if cell < 0 || cell >= current.GetCellCount() {
		return fmt.Errorf("cell=%d is outside [0, %d)", cell, current.GetCellCount())
	}
	for index := len(current.Nodes); index < len(next.Nodes); index++ {
		next.Nodes[index].Cell = cell
	}
	return nil
}

// matchRemovedNodes returns the former nodes of a rebuilt region, parallel to added, which is in descending order of weight.
// It returns none if that pairing would give a cell a lighter node or fewer machines.
func matchRemovedNodes(current, next *clustermap.Map, region int, added []clustermap.NodeIndex) (removed []clustermap.NodeIndex) {
	for index, node := range current.Nodes {
		if node.Region == region && isStaying(node) {
			removed = append(removed, clustermap.NodeIndex(index))
		}
	}
	removed = sortByDescendingWeight(current, removed)
	removedByCell, addedByCell := map[int][]clustermap.NodeIndex{}, map[int][]clustermap.NodeIndex{}
	for rank, index := range removed {
		if rank >= len(added) || next.Nodes[added[rank]].Weight < current.Nodes[index].Weight {
			return nil
		}
		cell := current.Nodes[index].Cell
		removedByCell[cell], addedByCell[cell] = append(removedByCell[cell], index), append(addedByCell[cell], added[rank])
	}
	for cell := range removedByCell {
		if countMachines(next, addedByCell[cell]) < countMachines(current, removedByCell[cell]) {
			return nil
		}
	}
	return removed
}

// cellLoad is the active capacity of one region of a cell.
type cellLoad struct {
	cell           int
	nodeCount      int
	groupCount     float64
	weight         float64
	requiredWeight float64 // the cell's least weight in another region, which bounds its data
	machineWeights map[int]float64
	// replacementWidth is the number of added machines that the cell needs if they are to replace all others, or 0.
	replacementWidth    int
	replacementMachines []int
}

func (l *cellLoad) addNode(node clustermap.Node) {
	l.nodeCount++
	l.weight += float64(node.Weight)
	l.machineWeights[node.Machine] += float64(node.Weight)
}

// isFull is false for a cell that lacks a spare machine, however many nodes it has.
func (l *cellLoad) isFull(width int) bool {
	return l.nodeCount >= maxCellSize && len(l.machineWeights) > width
}

// canFillMachines reports whether no machine's share exceeds one slot of every group.
func (l *cellLoad) canFillMachines(width int) bool {
	for _, machineWeight := range l.machineWeights {
		if machineWeight*float64(width) > l.weight {
			return false
		}
	}
	return true
}

// computeCost ranks the cell for a node on machine; the lowest cost wins. A
// cell that lacks machines comes first, then one below its requiredWeight. Otherwise
// the cost is the capacity per group, with that machine counted twice to spread its
// nodes over the cells. A cell without groups comes last.
func (l *cellLoad) computeCost(machine, width int) float64 {
	if l.groupCount == 0 {
		return math.Inf(1)
	}
	machineWeight, hasMachine := l.machineWeights[machine]
	if missingCount := width + 1 - len(l.machineWeights); missingCount > 0 && !hasMachine {
		return -float64(missingCount)
	}
	if l.weight < l.requiredWeight {
		return -l.requiredWeight / (l.requiredWeight + l.weight + machineWeight) // in (-1, 0)
	}
	return (l.weight + machineWeight) / l.groupCount
}

func chooseCell(loads []cellLoad, machine, width int) *cellLoad {
	best, bestCost := &loads[0], math.Inf(1)
	for index := range loads {
		if cost := loads[index].computeCost(machine, width); cost < bestCost {
			best, bestCost = &loads[index], cost
		}
	}
	return best
}

// sortByDescendingWeight puts the light nodes last, where they even out the remainder.
func sortByDescendingWeight(m *clustermap.Map, nodes []clustermap.NodeIndex) []clustermap.NodeIndex {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b clustermap.NodeIndex) int {
		return cmp.Compare(m.Nodes[b].Weight, m.Nodes[a].Weight)
	})
}

// addGroups appends groups without holders until every cell has its share. If it
// adds any, the older groups return to the base upload weight.
func addGroups(m *clustermap.Map, uploadWeight uint32) {
	oldGroupCount := len(m.Groups)
	missingCounts := computeGroupCounts(m)
	hasGroups := make([]bool, len(missingCounts))
	for _, group := range m.Groups {
		if takesUploads(group) {
			missingCounts[group.Cell]--
		}
		hasGroups[group.Cell] = true
	}
	for cell, missingCount := range missingCounts {
		requiredMachineCount := m.UploadWidth
		if oldGroupCount > 0 && !hasGroups[cell] {
			requiredMachineCount++ // An added cell waits for a spare machine.
		}
		if missingCount <= 0 || !hasActiveMachines(m, cell, requiredMachineCount) {
			continue
		}
		for range missingCount {
			appendGroup(m, cell, uploadWeight)
		}
	}
	if len(m.Groups) > oldGroupCount {
		for index := range oldGroupCount {
			if takesUploads(m.Groups[index]) {
				m.Groups[index].UploadWeight = baseUploadWeight
			}
		}
	}
}

// appendGroup appends a group without holders.
func appendGroup(m *clustermap.Map, cell int, uploadWeight uint32) {
	emptySlot := []clustermap.Slot{{Node: clustermap.NoNode, Previous: clustermap.NoNode}}
	m.Groups = append(m.Groups, clustermap.Group{
		Cell: cell, UploadWeight: uploadWeight, Created: m.Epoch, Version: m.Epoch,
		Slots: slices.Repeat(emptySlot, clustermap.RegionCount*m.UploadWidth),
	})
}

// computeGroupCounts returns the number of groups that each cell should have:
// at least one, and otherwise in proportion to its share of the capacity,
// averaged over the regions.
func computeGroupCounts(m *clustermap.Map) []int {
	var regionWeights [clustermap.RegionCount]float64
	for _, node := range m.Nodes {
		if isStaying(node) {
			regionWeights[node.Region] += float64(node.Weight)
		}
	}
	shares := make([]float64, countCells(m))
	for _, node := range m.Nodes {
		if isStaying(node) {
			shares[node.Cell] += float64(node.Weight) / regionWeights[node.Region]
		}
	}
	groupCounts := apportionCount(shares, groupsPerNode*countStayingNodes(m)/clustermap.RegionCount, math.MaxInt32)
	for cell := range groupCounts {
		groupCounts[cell] = max(groupCounts[cell], 1)
	}
	return groupCounts
}

// hasActiveMachines reports whether cell has machineCount active machines in every region. Those of joining nodes do not count.
func hasActiveMachines(m *clustermap.Map, cell, machineCount int) bool {
	machineCounts := countActiveMachines(m, cell)
	return slices.Min(machineCounts[:]) >= machineCount
}

func countActiveMachines(m *clustermap.Map, cell int) (machineCounts [clustermap.RegionCount]int) {
	var activeNodes regionNodes
	for index, node := range m.Nodes {
		if node.Cell == cell && node.State == clustermap.StateActive && !node.IsJoining {
			activeNodes[node.Region] = append(activeNodes[node.Region], clustermap.NodeIndex(index))
		}
	}
	for region, nodes := range activeNodes {
		machineCounts[region] = countMachines(m, nodes)
	}
	return machineCounts
}
