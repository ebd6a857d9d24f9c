package controller

import (
	"cmp"
	"maps"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// selectJoiners returns the disk ID of each joining node that may join now. Nodes that bring groups join together, so that all of
// them hold those groups. They wait for the silent ones among them until the first has run for round.repairDelay.
func (l *leader) selectJoiners(current *clustermap.Map, round leaderRound) map[clustermap.NodeIndex]uint64 {
	diskIDs := map[clustermap.NodeIndex]uint64{}
	for _, reply := range round.replies {
		maps.Copy(diskIDs, reply.DiskIDs)
	}
	maps.DeleteFunc(diskIDs, func(node clustermap.NodeIndex, _ uint64) bool {
		return int(node) >= len(current.Nodes) || !current.Nodes[node].IsJoining || current.Nodes[node].State == clustermap.StateRemoved
	})
	var hasStarted, hasSilent bool
	for index, node := range current.Nodes {
		if _, isStarted := diskIDs[clustermap.NodeIndex(index)]; node.GrowsOnJoin && node.State != clustermap.StateRemoved {
			hasStarted, hasSilent = hasStarted || isStarted, hasSilent || !isStarted
		}
	}
	if !hasStarted || !hasSilent {
		l.growthWaitStartedAt = time.Time{}
		return diskIDs
	}
	l.growthWaitStartedAt = cmp.Or(l.growthWaitStartedAt, round.startedAt)
	if round.startedAt.Sub(l.growthWaitStartedAt) < round.repairDelay {
		maps.DeleteFunc(diskIDs, func(node clustermap.NodeIndex, _ uint64) bool { return current.Nodes[node].GrowsOnJoin })
	}
	return diskIDs
}
