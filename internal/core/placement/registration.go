package placement

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// requireRegistration marks the nodes that get a new group in next before their first start. Only the registration lets such a
// node tell its first, empty disks from the replacement of lost ones, and so count in that group without a quorum.
//
// It also marks the other added nodes, for withholdMoves, except those that take over slots of a failed node. Writes may need
// these at once, even if the controllers have lost their quorum by then.
func requireRegistration(current, next *clustermap.Map, isSilent map[clustermap.NodeIndex]bool) {
	for index := len(current.Nodes); index < len(next.Nodes); index++ {
		next.Nodes[index].IsUnregistered = true
	}
	for index, group := range current.Groups {
		for slot, before := range group.Slots {
			if receiver := next.Groups[index].Slots[slot].Node; int(receiver) >= len(current.Nodes) && !next.Nodes[before.Node].State.IsServing() {
				next.Nodes[receiver].IsUnregistered = false
			}
		}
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
	return m.Nodes[node].DiskID == 0 && !slices.ContainsFunc(m.GetNodeGroups(node), func(group uint32) bool {
		slot, isHolder := m.FindSlot(group, node)
		return !isHolder || m.Groups[group].Slots[slot].Previous == clustermap.NoNode
	})
}

// registerNodes registers each unregistered node of diskIDs with its disk ID.
func registerNodes(next *clustermap.Map, diskIDs map[clustermap.NodeIndex]uint64) {
	for index := range next.Nodes {
		node := &next.Nodes[index]
		if diskID, hasReported := diskIDs[clustermap.NodeIndex(index)]; hasReported && node.IsUnregistered {
			node.IsUnregistered, node.DiskID = false, diskID
		}
	}
}

// withholdMoves undoes the moves of next from serving nodes to unregistered ones, and returns them. Every quorum would count
// such a receiver as a failed machine. No other move of the plan depends on them, because their sources stayed listed.
func withholdMoves(current, next *clustermap.Map) (withheld []Move) {
	for index, group := range current.Groups {
		for slot, before := range group.Slots {
			after := &next.Groups[index].Slots[slot]
			if before.Previous == clustermap.NoNode && after.Previous == before.Node && next.Nodes[before.Node].State.IsServing() &&
				next.Nodes[after.Node].IsUnregistered {
				withheld = append(withheld, Move{Group: uint32(index), Slot: slot, From: before.Node, To: after.Node})
				*after = before
			}
		}
	}
	return withheld
}

// EstimateWithheldMoves returns the number of slots that the active, unregistered nodes of m lack of their share.
func EstimateWithheldMoves(m *clustermap.Map) (moveCount int) {
	if !slices.ContainsFunc(m.Nodes, func(node clustermap.Node) bool { return node.IsUnregistered }) {
		return 0
	}
	for _, pool := range buildPools(m) {
		for _, member := range pool.members {
			if m.Nodes[member.node].IsUnregistered {
				moveCount += max(0, int(member.getDeficit()))
			}
		}
	}
	return moveCount
}
