package status

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// maxObservationAge is the time after its last read for which a node's view of slow peers counts.
const maxObservationAge = 10 * time.Second

// areNeighbors reports whether two nodes read fragments from each other without crossing regions.
func areNeighbors(clusterMap *clustermap.Map, left, right clustermap.NodeIndex) bool {
	return left != right && clusterMap.Nodes[left].Region == clusterMap.Nodes[right].Region && clusterMap.Nodes[left].Cell == clusterMap.Nodes[right].Cell
}

// listSlowNeighbors returns nil if this node has not read from its region lately.
func listSlowNeighbors(view peer.View) (slow []clustermap.NodeIndex) {
	if time.Since(view.GetLink(view.Self).GetLastReadTime()) > maxObservationAge {
		return nil
	}
	for index := range view.Nodes {
		if node := clustermap.NodeIndex(index); areNeighbors(view.Map, view.Self, node) && view.IsSlow(node) {
			slow = append(slow, node)
		}
	}
	return slow
}

// isSlow reports whether most of the reachable neighbors of node get late answers from it. One
// observer does not suffice, because all peers of a slow machine seem late to it.
func (reports nodeReports) isSlow(clusterMap *clustermap.Map, node clustermap.NodeIndex) bool {
	neighborCount, observerCount := 0, 0
	for other, report := range reports {
		if areNeighbors(clusterMap, node, other) {
			if neighborCount++; slices.Contains(report.SlowNeighbors, node) {
				observerCount++
			}
		}
	}
	return 2*observerCount > neighborCount
}
