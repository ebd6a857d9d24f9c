package status

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// Cell is the space of one cell's reachable nodes. The two sides of an exchange count as separate cells.
type Cell struct {
	Index          int `json:"index"`
	Nodes          int `json:"nodes"`
	ReachableNodes int `json:"reachable_nodes"`
	// FastFill and CapacityFill are the share of a tier that is not free, from 0 to 1, in the cell's fullest region.
	FastFill     float64 `json:"fast_fill"`
	CapacityFill float64 `json:"capacity_fill"`
	// UploadShare is the share of new videos that the map sends to the cell.
	UploadShare float64 `json:"upload_share"`
}

func summarizeCells(clusterMap *clustermap.Map, members []clustermap.NodeIndex, reports nodeReports) []Cell {
	cells := make([]Cell, clusterMap.GetCellCount())
	sums := make([][clustermap.RegionCount]Report, len(cells))
	for _, member := range members {
		cell := clusterMap.GetNodeSide(member)
		cells[cell].Nodes++
		if report, isReachable := reports[member]; isReachable {
			cells[cell].ReachableNodes++
			sums[cell][clusterMap.Nodes[member].Region].add(report.Report)
		}
	}
	totalWeight := 0.0
	for index, group := range clusterMap.Groups {
		cells[clusterMap.GetGroupSide(uint32(index))].UploadShare += float64(group.UploadWeight)
		totalWeight += float64(group.UploadWeight)
	}
	for index := range cells {
		cell := &cells[index]
		cell.Index, cell.UploadShare = index, cell.UploadShare/totalWeight
		for _, sum := range sums[index] {
			fast, capacity := sum.getTiers()
			cell.FastFill, cell.CapacityFill = max(cell.FastFill, fast.getFill()), max(cell.CapacityFill, capacity.getFill())
		}
	}
	return slices.DeleteFunc(cells, func(cell Cell) bool { return cell.Nodes == 0 })
}
