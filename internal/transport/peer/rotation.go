package peer

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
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
)

// RecordRebuild takes a batched rebuild of a video of group that node has answered after duration, or has refused.
func (view View) RecordRebuild(node clustermap.NodeIndex, group uint32, duration time.Duration, isRefused bool) {
	delay := duration - view.GetCrossRegionRoundTrip(group)
	if isRefused {
		delay = LagTimeout
	}
	view.getPeer(node).resolver.RecordLatency(delay, view.readClock())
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
	for offset := range view.GetCellNodes(cell, view.Region) {
		if node := view.SelectCellNode(cell, view.Region, period+offset); view.isGoodResolver(node, now) {
			return node
		}
	}
	return view.Self
}
