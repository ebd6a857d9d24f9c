package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// watchInterval is the time without a response from a region after which one of its nodes is pinged.
	watchInterval = 400 * time.Millisecond
	// watchDuration is how long after its latest read between regions a node watches the links.
	watchDuration = time.Minute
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

// WatchRegions makes the failure detector notice a cut link before reads do, until ctx ends. A cut stops
// all nodes of a region at once, and otherwise each would cost one slow request.
func (network *Network) WatchRegions(ctx context.Context) {
	var watchers sync.WaitGroup
	for region := range clustermap.RegionCount {
		if region != network.GetView().Region {
			watchers.Go(func() { network.watchRegion(ctx, region) })
		}
	}
	watchers.Wait()
}

// watchRegion pings one node of the cell in region, and all of them if it does not answer in time or if
// one more of them has become unresponsive.
func (network *Network) watchRegion(ctx context.Context, region int) {
	previousUnresponsiveCount := 0
	for wait.Sleep(ctx, watchInterval) {
		view := network.GetView()
		peers := view.GetCellPeers(region)
		peerCount := len(peers)
		peers = slices.DeleteFunc(peers, func(node clustermap.NodeIndex) bool { return !view.IsResponsive(node) })
		unresponsiveCount := peerCount - len(peers)
		if len(peers) > 0 && (unresponsiveCount > previousUnresponsiveCount || !view.checkLink(ctx, peers[rand.N(len(peers))])) {
			for _, node := range peers {
				Notify(view, node, wire.Ping, &wire.PingRequest{}, Options{Timeout: pingTimeout})
			}
			wait.Sleep(ctx, time.Duration(len(peers))*probeGapPerPeer)
		}
		previousUnresponsiveCount = unresponsiveCount
	}
}

// checkLink reports false if reads need the link to node, and neither they nor a ping get an answer.
func (view View) checkLink(ctx context.Context, node clustermap.NodeIndex) bool {
	link, isNeeded := view.GetLink(node), false
	for region := range view.network.links {
		isNeeded = isNeeded || region != view.Region && time.Since(view.network.links[region].getLastReadTime()) < watchDuration
	}
	if !isNeeded || time.Since(link.GetLastReadTime()) < link.GetLatencyLimit(0) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, link.GetLatencyLimit(0))
	defer cancel()
	_, err := Call(ctx, view, node, wire.Ping, &wire.PingRequest{}, Options{Timeout: pingTimeout})
	return err == nil
}

// RequestSync tells the named node that it may have missed writes.
func (network *Network) RequestSync(name string) {
	view := network.GetView()
	if node, isNode := view.FindNode(name); isNode {
		Notify(view, node, wire.Ping, &wire.PingRequest{RequestsSync: true}, Options{Timeout: pingTimeout})
	}
}
