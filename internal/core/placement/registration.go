package placement

import "github.com/coralreel/coralreel/internal/core/clustermap"

// requireRegistration marks the nodes that next adds. Only the registration lets a node tell its first, empty disks from the
// replacement of lost ones, and so count in a new group without a quorum. A later change that creates such a group cannot
// mark the node, which may have acknowledged records by then.
func requireRegistration(current, next *clustermap.Map) {
	for index := len(current.Nodes); index < len(next.Nodes); index++ {
		next.Nodes[index].IsUnregistered = next.AllowsFormat(clustermap.FormatVersion3)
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
