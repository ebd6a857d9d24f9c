package placement

import (
	"errors"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// A held node is in a cell without groups, so it is only a gateway, and no slot moves to it. Small additions collect
// in one such cell, which gets its groups once it is as large as a cell that one addition creates.
// Any other growth gives it groups once it has a spare machine, as it does every cell.

// holdNodes assigns the added nodes to cells without groups, and reports whether those can now get their groups.
func holdNodes(current, next *clustermap.Map, added regionNodes, change Change) (formsCell bool, err error) {
	if len(change.Add) == 0 || change.Cell != nil || change.Grow || change.RebuildRegion != "" || len(change.Drain)+len(change.Remove) > 0 {
		return false, errors.New("hold needs add, and cannot be combined with cell, grow, drain, remove or rebuild_region")
	}
	if canFormCell(next, added) {
		createCells(next, added, current.GetCellCount())
		return true, nil
	}
	cell, _ := findHeldCell(current)
	for index := len(current.Nodes); index < len(next.Nodes); index++ {
		next.Nodes[index].Cell = cell
	}
	return completesHeldCell(current, next, added, cell), nil
}

// completesHeldCell reports whether cell is that of the held nodes of current, and can get its groups with the added ones.
func completesHeldCell(current, next *clustermap.Map, added regionNodes, cell int) bool {
	heldCell, members := findHeldCell(current)
	for region, nodes := range added {
		members[region] = append(members[region], nodes...)
	}
	return cell == heldCell && canFormCell(next, members)
}

// findHeldCell returns the first cell of held nodes with those nodes, or else the index of a new cell.
func findHeldCell(m *clustermap.Map) (cell int, members regionNodes) {
	hasGroups := make([]bool, m.GetCellCount())
	for _, group := range m.Groups {
		hasGroups[group.Cell] = true
	}
	membersByCell, hasMembers := make([]regionNodes, len(hasGroups)), make([]bool, len(hasGroups))
	for index, node := range m.Nodes {
		if isStaying(node) {
			membersByCell[node.Cell][node.Region] = append(membersByCell[node.Cell][node.Region], clustermap.NodeIndex(index))
			hasMembers[node.Cell] = true
		}
	}
	for cell, members := range membersByCell {
		// A cell that is large enough lacks its groups only until its nodes start.
		if hasMembers[cell] && !hasGroups[cell] && !canFormCell(m, members) {
			return cell, members
		}
	}
	return len(hasGroups), regionNodes{}
}

// DescribeHeldCell returns the number of held nodes of m, and the number of nodes per region with which they form a cell.
func DescribeHeldCell(m *clustermap.Map) (heldNodeCount, minCellSize int) {
	_, members := findHeldCell(m)
	for _, nodes := range members {
		heldNodeCount += len(nodes)
	}
	return heldNodeCount, getMinCellSize(m.UploadWidth)
}
