package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// regionProbeLifetime is how long a result is reused. It bounds the pings that clients without a token can cause.
	regionProbeLifetime = time.Second
	regionProbeTimeout  = 1500 * time.Millisecond
	// pingsPerRegion exceeds the two machines that may be down besides a region.
	pingsPerRegion = 3
)

var errIsolated = errors.New("the node reaches no other region, so uploads and cold reads fail through it")

// regionProbe tells load balancers whether this node's region is isolated.
type regionProbe struct {
	network *peer.Network

	mutex     sync.Mutex
	checkedAt time.Time
	result    error
}

func (probe *regionProbe) checkRegions(ctx context.Context) error {
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if time.Since(probe.checkedAt) > regionProbeLifetime {
		probe.result = pingOtherRegions(ctx, probe.network.GetView())
		probe.checkedAt = time.Now()
	}
	return probe.result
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
