package peer

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// maxUploadCellCount bounds the other cells that a node connects to ahead of its uploads. With more, it dials them on demand.
const maxUploadCellCount = 3

// ListGatewayPeers returns the nodes of other cells that this node calls for its clients: those of its region, and those of the
// cells that its uploads go to. An upload that has to dial takes three more round trips between regions.
func (view View) ListGatewayPeers() (peers []clustermap.NodeIndex) {
	ownCell := view.Nodes[view.Self].Cell
	uploadCells := view.ListUploadCells(ownCell)
	if len(uploadCells) > maxUploadCellCount {
		uploadCells = nil
	}
	for index := range view.Nodes {
		node := &view.Nodes[index]
		if node.Cell != ownCell && node.State.IsServing() && (node.Region == view.Region || slices.Contains(uploadCells, node.Cell)) {
			peers = append(peers, clustermap.NodeIndex(index))
		}
	}
	return peers
}

// GetCellPeers returns the other nodes of this node's cell in one region.
func (view View) GetCellPeers(region int) []clustermap.NodeIndex {
	var peers []clustermap.NodeIndex
	for _, node := range view.GetCellNodes(view.Nodes[view.Self].Cell, region) {
		if node != view.Self {
			peers = append(peers, node)
		}
	}
	return peers
}

// CountCellNodes returns the number of serving nodes of this node's cell, in all regions.
func (view View) CountCellNodes() (nodeCount int) {
	for region := range clustermap.RegionCount {
		nodeCount += len(view.GetCellNodes(view.Nodes[view.Self].Cell, region))
	}
	return nodeCount
}

// SelectCellNode returns the node at position in a ring of one cell's nodes in one region, which
// must not be empty. The nodes of a machine are in different cells but at similar indexes, so each
// ring starts elsewhere: otherwise a task at one position of every cell would fall on one machine.
func (view View) SelectCellNode(cell, region, position int) clustermap.NodeIndex {
	nodes := view.GetCellNodes(cell, region)
	return nodes[(cell*len(nodes)/view.GetCellCount()+position)%len(nodes)]
}
