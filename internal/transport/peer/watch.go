package peer

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	watchInterval = 500 * time.Millisecond
	pingTimeout   = 5 * time.Second
	// probeGapPerPeer limits the probes of a region to 20 pings a second. In a congested network
	// nodes go silent all the time, and more pings would prolong the congestion.
	probeGapPerPeer = 50 * time.Millisecond
)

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

// WatchRegions probes the whole cell in a region whenever one more of its nodes goes silent, until
// ctx ends. A cut silences all of them at once, and otherwise each would cost one slow request.
func (network *Network) WatchRegions(ctx context.Context) {
	var previousSilentCounts [clustermap.RegionCount]int
	var nextProbeTimes [clustermap.RegionCount]time.Time
	wait.RunPeriodically(ctx, watchInterval, func() {
		view := network.GetView()
		for region := range clustermap.RegionCount {
			peers := view.GetCellPeers(region)
			var responsivePeers []clustermap.NodeIndex
			for _, node := range peers {
				if view.IsResponsive(node) {
					responsivePeers = append(responsivePeers, node)
				}
			}
			silentCount := len(peers) - len(responsivePeers)
			if region != view.Region && silentCount > previousSilentCounts[region] {
				if time.Now().Before(nextProbeTimes[region]) {
					continue // The increase still counts at the next check.
				}
				nextProbeTimes[region] = time.Now().Add(time.Duration(len(responsivePeers)) * probeGapPerPeer)
				for _, node := range responsivePeers {
					Notify(view, node, wire.Ping, &wire.PingRequest{}, Options{Timeout: pingTimeout})
				}
			}
			previousSilentCounts[region] = silentCount
		}
	})
}

// RequestSync tells the named node that it may have missed writes.
func (network *Network) RequestSync(name string) {
	view := network.GetView()
	if node, isNode := view.FindNode(name); isNode {
		Notify(view, node, wire.Ping, &wire.PingRequest{RequestsSync: true}, Options{Timeout: pingTimeout})
	}
}
