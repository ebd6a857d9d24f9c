package placement

import "github.com/coralreel/coralreel/internal/core/clustermap"

// requireRegistration marks the nodes that next adds together with a group of theirs. Only the registration lets such a node
// tell its first, empty disks from the replacement of lost ones, and so count in that group without a quorum.
func requireRegistration(current, next *clustermap.Map) {
	if !next.AllowsFormat(clustermap.FormatVersion3) {
		return
	}
	for _, group := range next.Groups[len(current.Groups):] {
		for _, slot := range group.Slots {
			if int(slot.Node) >= len(current.Nodes) {
				next.Nodes[slot.Node].IsUnregistered = true
			}
		}
	}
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
