package clustermap

// minLeavingShare is the share of a cell's uploads below which their flow to another cell is negligible, or an error of rounding.
const minLeavingShare = 0.001

// ListUploadCells returns the other cells to which SampleUploadGroup sends uploads that enter at cell.
func (m *Map) ListUploadCells(cell int) (otherCells []int) {
	table := m.getUploadTable()
	route, start := table.gatewayRoutes[cell], 0.0
	for position, end := range table.deficitCells.cumulativeWeight {
		overlap := min(end, route.surplusOffset+route.surplus) - max(start, route.surplusOffset)
		if overlap > 0 && (1-route.stayProbability)*overlap/route.surplus >= minLeavingShare {
			otherCells = append(otherCells, int(table.deficitCells.indexes[position]))
		}
		start = end
	}
	return otherCells
}
