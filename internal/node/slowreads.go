package node

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// slowReadSearch finds a slow read on another node of the cell. Behind a load balancer, a client's
// check does not reach the node that has its read. It reuses each result.
type slowReadSearch struct {
	network *peer.Network
	result  *workers.SharedResult[bool]
}

func newSlowReadSearch(network *peer.Network) *slowReadSearch {
	return &slowReadSearch{network, workers.NewSharedResult(func(ctx context.Context) bool {
		return askCellForSlowRead(ctx, network.GetView())
	})}
}

// registerHandler answers the searches of other nodes.
func (search *slowReadSearch) registerHandler(hasSlowRead func() bool) {
	peer.HandleWithAnyMap(search.network, wire.FindSlowRead, func(context.Context, peer.Origin, *wire.Empty) (*wire.FindUploadResponse, error) {
		return &wire.FindUploadResponse{IsWaiting: hasSlowRead()}, nil
	})
}

func (search *slowReadSearch) findSlowRead(ctx context.Context) bool {
	isFound, err := search.result.GetEndedWithin(ctx, regionProbeLifetime)
	return err == nil && isFound
}

func askCellForSlowRead(ctx context.Context, view peer.View) bool {
	// A call's timeout does not expire while its link is full, and every later check waits for this search.
	ctx, cancel := context.WithTimeout(ctx, regionProbeTimeout)
	defer cancel()
	var nodes []clustermap.NodeIndex
	for region := range clustermap.RegionCount {
		nodes = append(nodes, view.GetCellPeers(region)...)
	}
	for reply := range peer.Broadcast(ctx, view, wire.FindSlowRead, peer.BuildRequests(nodes, &wire.Empty{}), peer.Options{Timeout: regionProbeTimeout}) {
		if reply.Err == nil && reply.Response.IsWaiting {
			return true
		}
	}
	return false
}
