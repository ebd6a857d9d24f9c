package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/workers"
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
type regionProbe struct{ result *workers.SharedResult[error] }

func newRegionProbe(network *peer.Network) regionProbe {
	return regionProbe{workers.NewSharedResult(func(ctx context.Context) error {
		return pingOtherRegions(ctx, network.GetView())
	})}
}

func (probe regionProbe) checkRegions(ctx context.Context) error {
	pingErr, waitErr := probe.result.GetEndedWithin(ctx, regionProbeLifetime)
	return cmp.Or(waitErr, pingErr)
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
