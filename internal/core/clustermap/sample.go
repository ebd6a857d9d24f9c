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
	position, _ := slices.BinarySearch(d.cumulativeWeight, random.Float64()*d.getTotalWeight())
	return d.indexes[position]
}

// uploadTable routes uploads from gateways to groups.
//
// Let U be a cell's share of the upload weight, and G the share of the uploads that
// enter at its nodes. A gateway stays in its cell with probability min(1, U/G), and
// otherwise draws a cell in proportion to max(0, U-G). Every cell then receives
// exactly U, with the least possible traffic between cells.
type uploadTable struct {
	cells           distribution
	groupsByCell    []distribution
	stayProbability []float64
	overflowCells   distribution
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
	t.stayProbability = make([]float64, len(gatewayShares))
	for cell, gatewayShare := range gatewayShares {
		uploadShare := t.groupsByCell[cell].getTotalWeight() / t.cells.getTotalWeight()
		if uploadShare > 0 {
			t.stayProbability[cell] = uploadShare / max(uploadShare, gatewayShare)
		}
		t.overflowCells.addIndex(cell, uploadShare-gatewayShare)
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
	cells := &table.cells
	if m.hasNode(gateway) {
		node := &m.Nodes[gateway]
		if random.Float64() < table.stayProbability[node.Cell] {
			return table.groupsByCell[node.Cell].sampleIndex(random)
		}
		if overflow := &table.overflowCells; overflow.getTotalWeight() > 0 {
			cells = overflow
		}
	}
	return table.groupsByCell[cells.sampleIndex(random)].sampleIndex(random)
}
