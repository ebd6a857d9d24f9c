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
	// watchInterval separates the checks of a link. One without a recent message from that region pings one of its nodes.
	watchInterval = 400 * time.Millisecond
	// watchDuration is how long after its latest read between regions a node watches the links.
	watchDuration = time.Minute
	pingTimeout   = 5 * time.Second
	// idleWatchInterval applies otherwise. It shares the wake-up of the other periodic work.
	idleWatchInterval = time.Second
	// The gap between two probes of a region starts at probeGapPerPeer for each ping, and doubles until the region has needed
	// none for maxProbeGap. In a congested network nodes go silent all the time, and more pings would prolong the congestion.
	probeGapPerPeer = 50 * time.Millisecond
	maxProbeGap     = 10 * time.Second
)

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
	var previousUnresponsiveCount int
	var probeGap time.Duration
	var gapEndedAt time.Time
	for network.sleepUntilWatch(ctx, region) {
		view := network.GetView()
		peers := view.GetCellPeers(region)
		peerCount := len(peers)
		peers = slices.DeleteFunc(peers, func(node clustermap.NodeIndex) bool { return !view.IsResponsive(node) })
		unresponsiveCount := peerCount - len(peers)
		if len(peers) > 0 && (unresponsiveCount > previousUnresponsiveCount || !view.checkLink(ctx, peers)) {
			for _, node := range peers {
				Start(view, node, wire.Ping, &wire.PingRequest{}, Options{Timeout: pingTimeout}, func(*wire.PingResponse, error) {})
			}
			if time.Since(gapEndedAt) > maxProbeGap {
				probeGap = 0
			}
			probeGap = min(max(2*probeGap, time.Duration(len(peers))*probeGapPerPeer), maxProbeGap)
			wait.Sleep(ctx, probeGap)
			gapEndedAt = time.Now()
		}
		previousUnresponsiveCount = unresponsiveCount
	}
}

func (network *Network) sleepUntilWatch(ctx context.Context, region int) bool {
	if network.GetView().isReadingAcrossRegions() {
		return wait.Sleep(ctx, watchInterval)
	}
	return network.links[region].watchTrigger.Wait(ctx, time.Until(time.Now().Truncate(idleWatchInterval).Add(idleWatchInterval)))
}

func (view View) isReadingAcrossRegions() bool {
	for region := range view.network.links {
		if region != view.Region && time.Since(view.network.links[region].getLastReadTime()) < watchDuration {
			return true
		}
	}
	return false
}

// checkLink reports false if reads need the link to the region of peers, no message has just arrived on it, and a ping gets no
// answer. A request counts too, because a holder gets many from a busy region, and TCP stops them if either direction is cut.
func (view View) checkLink(ctx context.Context, peers []clustermap.NodeIndex) bool {
	node := peers[rand.N(len(peers))]
	link := view.GetLink(node)
	limit := link.GetLatencyLimit(0)
	hasJustCalled := func(caller clustermap.NodeIndex) bool { return view.getPeer(caller).GetCallIdleDuration() < limit }
	if !view.isReadingAcrossRegions() || time.Since(link.GetLastReadTime()) < limit || slices.ContainsFunc(peers, hasJustCalled) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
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
