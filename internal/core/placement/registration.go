package placement

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// requireRegistration marks the nodes that get a new group in next before their first start. Only the registration lets such a
// node tell its first, empty disks from the replacement of lost ones, and so count in that group without a quorum.
func requireRegistration(current, next *clustermap.Map, isSilent map[clustermap.NodeIndex]bool) {
	if !next.AllowsFormat(clustermap.FormatVersion3) {
		return
	}
	for _, group := range next.Groups[len(current.Groups):] {
		for _, slot := range group.Slots {
			if int(slot.Node) >= len(current.Nodes) || isSilent[slot.Node] && mayBeUnstarted(current, slot.Node) {
				next.Nodes[slot.Node].IsUnregistered = true
			}
		}
	}
}

// mayBeUnstarted reports whether every slot of node is still moving to it. Such a node has no unmoved slot, so its registration
// can claim only groups that are created later.
func mayBeUnstarted(m *clustermap.Map, node clustermap.NodeIndex) bool {
	return m.Nodes[node].FirstDiskID == 0 && !slices.ContainsFunc(m.GetNodeGroups(node), func(group uint32) bool {
		slot, isHolder := m.FindSlot(group, node)
		return !isHolder || m.Groups[group].Slots[slot].Previous == clustermap.NoNode
	})
}

// RegisterNodes returns the next map, in which each unregistered node of diskIDs is registered with its disk ID. If there
// is no such node, it returns current and false.
func RegisterNodes(current *clustermap.Map, diskIDs map[clustermap.NodeIndex]uint64) (*clustermap.Map, bool) {
	next := current
	for index, node := range current.Nodes {
		diskID, hasReported := diskIDs[clustermap.NodeIndex(index)]
		if !hasReported || !node.IsUnregistered {
			continue
		}
		if next == current {
			next = current.Clone()
			next.Epoch++
		}
		next.Nodes[index].IsUnregistered, next.Nodes[index].FirstDiskID = false, diskID
	}
	return next, next != current
}
