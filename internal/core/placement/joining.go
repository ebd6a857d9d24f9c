package placement

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// An added node is joining until the controllers have its first heartbeat. It receives no slot meanwhile, because every quorum
// would count it as a failed machine. Its weight counts toward the targets of the others, so that nodes which start one after
// another each get their final share, and no slot moves twice.

// markJoining marks the added nodes, except those of a rebuilt region. Its slots have no holder to stay on.
func markJoining(next *clustermap.Map, added regionNodes, rebuiltRegion int) {
	for region, nodes := range added {
		for _, index := range nodes {
			next.Nodes[index].IsJoining = region != rebuiltRegion
		}
	}
}

// addOrDeferGroups adds the groups that the size of next warrants. If change joins no node and others are about to, it leaves that
// to their join instead, so that they hold their share of the groups without a move.
func addOrDeferGroups(next *clustermap.Map, change Change) error {
	canDefer := len(change.DiskIDs) == 0 && change.RebuildRegion == "" && slices.ContainsFunc(next.Nodes, isActiveAndJoining)
	if err := next.RequireFormat(clustermap.FormatVersion4); err != nil && canDefer && len(change.Add) > 0 {
		return fmt.Errorf("the added nodes get groups of their own: %w", err)
	} else if err != nil || !canDefer {
		addGroups(next, growthUploadWeight)
		return nil
	}
	for index, node := range next.Nodes {
		next.Nodes[index].GrowsOnJoin = node.GrowsOnJoin || isActiveAndJoining(node)
	}
	return nil
}

// joinNodes ends the joining state of each node of diskIDs, and reports whether one of them brings groups.
func joinNodes(next *clustermap.Map, diskIDs map[clustermap.NodeIndex]uint64) (grows bool) {
	for index := range next.Nodes {
		node := &next.Nodes[index]
		if diskID, hasStarted := diskIDs[clustermap.NodeIndex(index)]; hasStarted && node.IsJoining && node.State != clustermap.StateRemoved {
			grows = grows || node.GrowsOnJoin
			if node.State == clustermap.StateDown {
				*node = changeState(*node, clustermap.StateActive)
			}
			node.IsJoining, node.GrowsOnJoin, node.DiskID = false, false, diskID
		}
	}
	return grows
}

func isActiveAndJoining(node clustermap.Node) bool {
	return node.IsJoining && node.State == clustermap.StateActive
}

// PlanJoin returns the plan that follows m once all its active, joining nodes have started. Without one, that plan is empty.
func PlanJoin(m *clustermap.Map, observations Change) (Plan, error) {
	change := Change{DiskIDs: map[clustermap.NodeIndex]uint64{}, FreeBytes: observations.FreeBytes, StoredBytes: observations.StoredBytes}
	for index, node := range m.Nodes {
		if isActiveAndJoining(node) {
			change.DiskIDs[clustermap.NodeIndex(index)] = 0
		}
	}
	if len(change.DiskIDs) == 0 {
		return Plan{Map: m}, nil
	}
	return PlanChange(m, change)
}

// EstimateJoiningSlots returns the number of slots that the active, joining nodes of m lack of their share, and at least one for each.
func EstimateJoiningSlots(m *clustermap.Map) (slotCount int) {
	if !slices.ContainsFunc(m.Nodes, isActiveAndJoining) {
		return 0
	}
	for _, pool := range buildPools(getSplitView(m)) {
		for _, member := range pool.members {
			if member.isJoining {
				slotCount += max(1, int(member.getDeficit()))
			}
		}
	}
	return slotCount
}
