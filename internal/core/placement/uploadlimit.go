package placement

import (
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// New videos are the hottest, so a cell's share of the uploads is also its share of the replicas and the reads. The upload limit
// bounds that load on the emptiest cells, at the cost of the others' space. See journal/cell-exchange-planner.md.
const (
	// uploadLimitRatio is the most uploads per node, relative to the cells without a limit. With limitTolerance it is below 2.
	uploadLimitRatio = 1.7
	limitTolerance   = 1.1
	// The headroom is the free space of the fullest cell divided by that of the emptiest, both per weight. Without a rebalance,
	// the limit applies fully above fullLimitHeadroom, and not at all below noLimitHeadroom.
	fullLimitHeadroom = 0.16
	noLimitHeadroom   = 0.14
	// maxLimitFactor is the most by which the limit divides a cell's weight, so that uploads avoid full cells during a rebalance too.
	maxLimitFactor = 32
)

// uploadCell is a cell with upload groups.
type uploadCell struct {
	groups []int
	weight float64
	// nodeCount counts a node more than once if its weight alone warrants more than uploadLimitRatio.
	nodeCount float64
}

// listUploadCells treats the sides of an exchange as cells.
func listUploadCells(m *clustermap.Map) []uploadCell {
	cells := make([]uploadCell, m.GetCellCount())
	for index, group := range m.Groups {
		if cell := &cells[m.GetGroupSide(uint32(index))]; takesUploads(group) {
			cell.groups = append(cell.groups, index)
		}
	}
	for index, node := range m.Nodes {
		if cell := &cells[m.GetNodeSide(clustermap.NodeIndex(index))]; node.State.IsServing() && !node.IsJoining {
			cell.nodeCount, cell.weight = cell.nodeCount+1, cell.weight+float64(node.Weight)
		}
	}
	cells = slices.DeleteFunc(cells, func(cell uploadCell) bool { return len(cell.groups) == 0 || cell.nodeCount == 0 })
	minNodeWeight := math.Inf(1)
	for _, cell := range cells {
		minNodeWeight = min(minNodeWeight, cell.weight/cell.nodeCount)
	}
	for index := range cells {
		cells[index].nodeCount = max(cells[index].nodeCount, cells[index].weight/(uploadLimitRatio*minNodeWeight))
	}
	return cells
}

// measureLoads returns, for each cell, the sum of getValue over its groups per node.
func measureLoads(cells []uploadCell, getValue func(group int) float64) []float64 {
	loads := make([]float64, len(cells))
	for index, cell := range cells {
		for _, group := range cell.groups {
			loads[index] += getValue(group) / cell.nodeCount
		}
	}
	return loads
}

// applyUploadLimit lowers groupBytes in the cells that exceed the limit.
func applyUploadLimit(cells []uploadCell, groupBytes map[int]int64, isRebalancing bool) {
	if len(cells) < 2 {
		return
	}
	loads := measureLoads(cells, func(group int) float64 { return float64(groupBytes[group]) })
	bytesPerWeight := make([]float64, len(cells))
	for index, cell := range cells {
		bytesPerWeight[index] = loads[index] * cell.nodeCount / cell.weight
	}
	limit := computeUploadLimit(loads, bytesPerWeight, isRebalancing)
	for index, cell := range cells {
		if loads[index] <= limit {
			continue
		}
		for _, group := range cell.groups {
			groupBytes[group] = int64(float64(groupBytes[group]) * limit / loads[index])
		}
	}
}

// computeUploadLimit returns the highest load that a cell may have. loads follow the free space, and bytesPerWeight is parallel to them.
func computeUploadLimit(loads, bytesPerWeight []float64, isRebalancing bool) float64 {
	maxLoad := slices.Max(loads)
	limit := max(findLoadLimit(loads), maxLoad/maxLimitFactor)
	if isRebalancing || maxLoad <= limit {
		return limit
	}
	headroom := slices.Min(bytesPerWeight) / slices.Max(bytesPerWeight)
	return limit + (maxLoad-limit)*max(0, (fullLimitHeadroom-headroom)/(fullLimitHeadroom-noLimitHeadroom))
}

// findLoadLimit returns uploadLimitRatio times the mean of loads, without the highest ones that exceed that ratio to all lower ones.
func findLoadLimit(loads []float64) float64 {
	var limit, sum float64
	for rank, load := range slices.Sorted(slices.Values(loads)) {
		isWithinRatio := rank == 0 || load <= uploadLimitRatio*sum/float64(rank)
		if sum += load; isWithinRatio {
			limit = uploadLimitRatio * sum / float64(rank+1)
		}
	}
	return limit
}

// relievesBusyCell reports whether a cell exceeds the limit in m, and weights lower its uploads, relative to those of the
// other cells, by more than limitTolerance.
func relievesBusyCell(m *clustermap.Map, cells []uploadCell, weights map[int]uint32) bool {
	oldLoads := measureLoads(cells, func(group int) float64 { return float64(m.Groups[group].UploadWeight) })
	newLoads := measureLoads(cells, func(group int) float64 { return float64(weights[group]) })
	var oldSum, newSum float64
	for index := range cells {
		oldSum, newSum = oldSum+oldLoads[index], newSum+newLoads[index]
	}
	limit := findLoadLimit(oldLoads)
	for index, oldLoad := range oldLoads {
		if oldLoad > limit && oldLoad/(oldSum-oldLoad) > limitTolerance*newLoads[index]/(newSum-newLoads[index]) {
			return true
		}
	}
	return false
}
