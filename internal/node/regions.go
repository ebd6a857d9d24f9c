package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// regionProbeLifetime is how long a result is reused. It bounds the pings that clients without a token can cause.
	regionProbeLifetime = time.Second
	regionProbeTimeout  = 1500 * time.Millisecond
	// maxRegionSilence exceeds the period of the calls that an idle node makes anyway.
	maxRegionSilence = 1200 * time.Millisecond
	// pingsPerRegion exceeds the two machines that may be down besides a region.
	pingsPerRegion = 3
)

var errIsolated = errors.New("the node reaches no other region, so uploads and cold reads fail through it")

// regionMonitor tells load balancers whether this node is isolated. They ask before each read, so it answers at once.
type regionMonitor struct {
	network     *peer.Network
	isConnected atomic.Bool // As of the latest probe, and false before the first.
}

// startRegionMonitor returns a monitor that runs until ctx ends. It pings only if no other region has answered lately.
func startRegionMonitor(ctx context.Context, network *peer.Network) *regionMonitor {
	monitor := &regionMonitor{network: network}
	probeRegions := func() {
		view := network.GetView()
		monitor.isConnected.Store(hasHeardOtherRegion(view) || pingOtherRegions(context.WithoutCancel(ctx), view) == nil)
	}
	go func() {
		probeRegions()
		wait.RunOnTicks(ctx, regionProbeLifetime, probeRegions)
	}()
	return monitor
}

// checkRegions passes with the first answer of another region, even before the next probe.
func (monitor *regionMonitor) checkRegions() error {
	if !monitor.isConnected.Load() && !hasHeardOtherRegion(monitor.network.GetView()) {
		return errIsolated
	}
	return nil
}

func hasHeardOtherRegion(view peer.View) bool {
	hasAnswered := func(node clustermap.NodeIndex) bool {
		return view.IsConnected(node) && view.GetSilenceDuration(node) < maxRegionSilence
	}
	for region := range clustermap.RegionCount {
		if region != view.Region && slices.ContainsFunc(view.GetCellPeers(region), hasAnswered) {
			return true
		}
	}
	return false
}

func pingOtherRegions(ctx context.Context, view peer.View) error {
	var targets []clustermap.NodeIndex
	for region := range clustermap.RegionCount {
		if peers := view.GetCellPeers(region); region != view.Region {
			for _, index := range rand.Perm(len(peers))[:min(len(peers), pingsPerRegion)] {
				targets = append(targets, peers[index])
			}
		}
	}
	requests := peer.BuildRequests(targets, &wire.PingRequest{})
	for reply := range peer.Broadcast(ctx, view, wire.Ping, requests, peer.Options{Timeout: regionProbeTimeout, WaitsUntilDown: true}) {
		if reply.Err == nil {
			return nil
		}
	}
	return errIsolated
}
