package clustermap

import (
	"slices"
	"sync/atomic"
)

// nodeTable holds the lookups that derive from Map.Nodes.
type nodeTable struct {
	indexByName map[string]NodeIndex
	cellNodes   [][RegionCount][]NodeIndex
	// nodeGroups is filled per node on demand: most processes ask only about
	// themselves, and the full table is half as large as all slots together.
	nodeGroups []atomic.Pointer[[]uint32]
}

func (m *Map) getNodeTable() *nodeTable {
	m.nodeTableOnce.Do(func() {
		table := &nodeTable{
			indexByName: make(map[string]NodeIndex, len(m.Nodes)),
			cellNodes:   make([][RegionCount][]NodeIndex, m.countCells()),
			nodeGroups:  make([]atomic.Pointer[[]uint32], len(m.Nodes)),
		}
		for index := range m.Nodes {
			node := &m.Nodes[index]
			table.indexByName[node.Name] = NodeIndex(index)
			if node.State.IsServing() {
				members := &table.cellNodes[node.Cell][node.Region]
				*members = append(*members, NodeIndex(index))
			}
		}
		m.nodeTable = table
	})
	return m.nodeTable
}

func (m *Map) countCells() int {
	cellCount := 0
	for index := range m.Nodes {
		cellCount = max(cellCount, m.Nodes[index].Cell+1)
	}
	return cellCount
}

// FindNode returns the index of the node called name, in any state.
func (m *Map) FindNode(name string) (NodeIndex, bool) {
	if index, ok := m.getNodeTable().indexByName[name]; ok {
		return index, true
	}
	return NoNode, false
}

// CountUsedCells is GetCellCount without the cells that were merged into another.
func (m *Map) CountUsedCells() int {
	isUsed := map[int]bool{}
	for index := range m.Nodes {
		isUsed[m.Nodes[index].Cell] = true
	}
	return len(isUsed)
}

// GetCellCount returns the highest number of a cell, plus one.
func (m *Map) GetCellCount() int { return len(m.getNodeTable().cellNodes) }

// GetCellNodes returns the active and draining nodes of one region of a cell,
// in ascending order. The caller must not modify the result.
func (m *Map) GetCellNodes(cell, region int) []NodeIndex {
	return slices.Clip(m.getNodeTable().cellNodes[cell][region])
}

// GetNodeGroups returns the groups in which node is a current or previous
// holder, in ascending order. The caller must not modify the result.
func (m *Map) GetNodeGroups(node NodeIndex) []uint32 {
	if !m.hasNode(node) {
		return nil
	}
	cached := &m.getNodeTable().nodeGroups[node]
	if groups := cached.Load(); groups != nil {
		return *groups
	}
	groups := slices.Clip(m.scanNodeGroups(node))
	cached.Store(&groups)
	return groups
}

func (m *Map) scanNodeGroups(node NodeIndex) []uint32 {
	var groups []uint32
	cell, region := m.Nodes[node].Cell, m.Nodes[node].Region
	isHeld := func(slot Slot) bool { return slot.Node == node || slot.Previous == node }
	for index := range m.Groups {
		group := &m.Groups[index]
		if group.Cell == cell && slices.ContainsFunc(group.GetSlotsInRegion(region), isHeld) {
			groups = append(groups, uint32(index))
		}
	}
	return groups
}
