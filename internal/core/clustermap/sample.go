package clustermap

import (
	"math/rand/v2"
	"slices"
)

// distribution draws an index with probability proportional to its weight.
type distribution struct {
	indexes          []uint32
	cumulativeWeight []float64
}

func (d *distribution) addIndex(index int, weight float64) {
	if weight > 0 {
		d.cumulativeWeight = append(d.cumulativeWeight, d.getTotalWeight()+weight)
		d.indexes = append(d.indexes, uint32(index))
	}
}

func (d *distribution) getTotalWeight() float64 {
	if len(d.cumulativeWeight) == 0 {
		return 0
	}
	return d.cumulativeWeight[len(d.cumulativeWeight)-1]
}

func (d *distribution) sampleIndex(random *rand.Rand) uint32 {
	return d.findIndex(random.Float64() * d.getTotalWeight())
}

// findIndex returns the index whose interval contains cumulativeWeight. Rounding may put that beyond the last interval.
func (d *distribution) findIndex(cumulativeWeight float64) uint32 {
	position, _ := slices.BinarySearch(d.cumulativeWeight, cumulativeWeight)
	return d.indexes[min(position, len(d.indexes)-1)]
}

// uploadTable routes uploads from gateways to groups.
//
// Let U be a cell's share of the upload weight, and G the share of the uploads that
// enter at its nodes. A gateway stays in its cell with probability min(1, U/G), so
// a cell has either a surplus G-U or a deficit U-G. The surpluses are consecutive
// intervals of one axis, and so are the deficits. An upload that leaves its cell
// draws a point of that cell's surplus, and goes to the cell whose deficit contains it.
//
// Every cell then receives exactly U, with the least possible traffic between cells.
// Fewer pairs of cells exchange uploads than there are cells, so the connections that
// uploads need do not grow with the cluster.
type uploadTable struct {
	cells         distribution
	groupsByCell  []distribution
	gatewayRoutes []gatewayRoute // By cell.
	deficitCells  distribution
}

// gatewayRoute describes the uploads that enter at one cell.
type gatewayRoute struct {
	stayProbability        float64
	surplusOffset, surplus float64
}

func (m *Map) getUploadTable() *uploadTable {
	m.uploadTableOnce.Do(func() {
		table := &uploadTable{groupsByCell: make([]distribution, m.GetCellCount())}
		for index := range m.Groups {
			group := &m.Groups[index]
			table.groupsByCell[group.Cell].addIndex(index, float64(group.UploadWeight))
		}
		for cell := range table.groupsByCell {
			table.cells.addIndex(cell, table.groupsByCell[cell].getTotalWeight())
		}
		table.routeGateways(m.GetGatewayShares())
		m.uploadTable = table
	})
	return m.uploadTable
}

func (t *uploadTable) routeGateways(gatewayShares []float64) {
	surplusOffset := 0.0
	for cell, gatewayShare := range gatewayShares {
		uploadShare := t.groupsByCell[cell].getTotalWeight() / t.cells.getTotalWeight()
		route := gatewayRoute{surplusOffset: surplusOffset, surplus: max(0, gatewayShare-uploadShare)}
		if uploadShare > 0 {
			route.stayProbability = uploadShare / max(uploadShare, gatewayShare)
		}
		t.gatewayRoutes = append(t.gatewayRoutes, route)
		t.deficitCells.addIndex(cell, uploadShare-gatewayShare)
		surplusOffset += route.surplus
	}
}

// GetGatewayShares returns the share of the uploads that is expected to enter at the nodes of each cell.
func (m *Map) GetGatewayShares() []float64 {
	shares, totalWeight := make([]float64, m.GetCellCount()), 0.0
	for cell, weight := range m.GatewayWeights {
		shares[cell] = float64(weight)
		totalWeight += float64(weight)
	}
	for index := range m.Nodes {
		if node := &m.Nodes[index]; len(m.GatewayWeights) == 0 && node.State.IsServing() {
			shares[node.Cell]++
			totalWeight++
		}
	}
	for cell := range shares {
		shares[cell] /= max(totalWeight, 1)
	}
	return shares
}

// SampleUploadGroup samples the group of a new video that enters at gateway. Over all gateways the probability
// is proportional to UploadWeight, and it stays in the gateway's own cell as often as that allows. For NoNode
// it ignores cells.
func (m *Map) SampleUploadGroup(gateway NodeIndex, random *rand.Rand) uint32 {
	table := m.getUploadTable()
	return table.groupsByCell[m.sampleUploadCell(table, gateway, random)].sampleIndex(random)
}

func (m *Map) sampleUploadCell(table *uploadTable, gateway NodeIndex, random *rand.Rand) int {
	if m.hasNode(gateway) {
		ownCell := m.Nodes[gateway].Cell
		route := table.gatewayRoutes[ownCell]
		if random.Float64() < route.stayProbability {
			return ownCell
		}
		if table.deficitCells.getTotalWeight() > 0 {
			return int(table.deficitCells.findIndex(route.surplusOffset + random.Float64()*route.surplus))
		}
	}
	return int(table.cells.sampleIndex(random))
}
