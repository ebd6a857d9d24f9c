package peer

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// rotationPeriod is how long one node of a cell is given all of its region's batched rebuilds. It is short, so that
	// the work is even at the time scale of the kernel's scheduler. Nodes whose clocks disagree only batch less.
	rotationPeriod = 64 * time.Millisecond
	// acceptedRebuildDelay is the mean duration of batched rebuilds, beyond the round trip between regions, up to which no
	// resolver is skipped. It covers the wait for a batch, and the hops.
	acceptedRebuildDelay = 70 * time.Millisecond
	// resolverHalfLife is long, because a skipped resolver yields no samples, and each new trial delays a period's reads.
	resolverHalfLife = 8 * time.Second
	// starvationNoticePeriod is twice the time in which a cell's own samples find a starved node.
	starvationNoticePeriod = time.Second
)

// RecordRebuild takes a batched rebuild of a video of group that node has answered after duration, or has refused.
func (view View) RecordRebuild(node clustermap.NodeIndex, group uint32, duration time.Duration, isRefused bool) {
	delay := duration - view.GetCrossRegionRoundTrip(group)
	if isRefused {
		delay = LagTimeout
	}
	view.getPeer(node).resolver.RecordLatency(delay, view.readClock())
}

// AnnounceStarvation asks the nodes that may name this one as a resolver to skip its next periods. It does not block.
func (network *Network) AnnounceStarvation() {
	view := network.GetView()
	if !view.isReadingAcrossRegions() {
		return
	}
	network.RecordStarvation(view.Nodes[view.Self].Name)
	for _, node := range view.GetCellPeers(view.Region) {
		Notify(view, node, wire.Ping, &wire.PingRequest{IsStarved: true}, Options{Timeout: pingTimeout})
	}
}

// RecordStarvation takes the announcement of the named node.
func (network *Network) RecordStarvation(name string) {
	view := network.GetView()
	if node, isNode := view.FindNode(name); isNode {
		view.getPeer(node).starvedUntil.Store(int64(view.readClock() + starvationNoticePeriod))
	}
}

// isGoodResolver is stricter than IsSlow, because a rebuild waits for its resolver several times, and any node can replace it.
func (view View) isGoodResolver(node clustermap.NodeIndex, now time.Duration) bool {
	peer := view.getPeer(node)
	return view.GetHealth(node) == health.Responsive && !view.IsSlow(node) && !peer.source.IsSilent(now) && peer.resolver.GetSlowLatency(now) == 0
}

// SelectRotatingResolver returns the node whose batches a new rebuild should join: the first healthy one of the group's
// cell in this region, starting from the one whose period it is.
func (view View) SelectRotatingResolver(group uint32) clustermap.NodeIndex {
	cell := view.Groups[group].Cell
	wallTime := time.Now()
	period, now := int(wallTime.UnixNano()/int64(rotationPeriod)), wallTime.Sub(view.network.startedAt)
	starvedChoice := clustermap.NoNode
	for offset := range view.GetCellNodes(cell, view.Region) {
		switch node := view.SelectCellNode(cell, view.Region, period+offset); {
		case !view.isGoodResolver(node, now):
		case now >= time.Duration(view.getPeer(node).starvedUntil.Load()):
			return node
		case starvedChoice == clustermap.NoNode:
			starvedChoice = node
		}
	}
	if starvedChoice != clustermap.NoNode { // A whole cell that lacks cores needs its batches most.
		return starvedChoice
	}
	return view.Self
}
