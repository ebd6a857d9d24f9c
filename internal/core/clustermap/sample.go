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
// Per region, let U be a cell's share of the upload weight and G its share of
// the gateways. A gateway stays in its cell with probability min(1, U/G), and
// otherwise draws a cell in proportion to max(0, U-G). Every cell then receives
// exactly U, with the least possible traffic between cells.
type uploadTable struct {
	cells           distribution
	groupsByCell    []distribution
	stayProbability [RegionCount][]float64
	overflowCells   [RegionCount]distribution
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
		for region := range RegionCount {
			table.addRegion(m, region)
		}
		m.uploadTable = table
	})
	return m.uploadTable
}

func (t *uploadTable) addRegion(m *Map, region int) {
	gatewayCount := 0
	for cell := range t.groupsByCell {
		gatewayCount += len(m.GetCellNodes(cell, region))
	}
	t.stayProbability[region] = make([]float64, len(t.groupsByCell))
	for cell := range t.groupsByCell {
		uploadShare := t.groupsByCell[cell].getTotalWeight() / t.cells.getTotalWeight()
		gatewayShare := float64(len(m.GetCellNodes(cell, region))) / float64(max(gatewayCount, 1))
		if gatewayShare > 0 {
			t.stayProbability[region][cell] = uploadShare / gatewayShare
		}
		t.overflowCells[region].addIndex(cell, uploadShare-gatewayShare)
	}
}

// SampleUploadGroup samples the group of a new video that enters at gateway. Over all gateways the probability
// is proportional to UploadWeight, and it stays in the gateway's own cell as often as that allows. For NoNode
// it ignores cells.
func (m *Map) SampleUploadGroup(gateway NodeIndex, random *rand.Rand) uint32 {
	table := m.getUploadTable()
	cells := &table.cells
	if m.hasNode(gateway) {
		node := &m.Nodes[gateway]
		if random.Float64() < table.stayProbability[node.Region][node.Cell] {
			return table.groupsByCell[node.Cell].sampleIndex(random)
		}
		if overflow := &table.overflowCells[node.Region]; overflow.getTotalWeight() > 0 {
			cells = overflow
		}
	}
	return table.groupsByCell[cells.sampleIndex(random)].sampleIndex(random)
}
