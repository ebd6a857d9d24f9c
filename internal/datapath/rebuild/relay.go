package rebuild

import (
	"context"
	"errors"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// handleRelayRequest returns the shards of up to request.Count slots of this region. Nodes of release 0.1.0
// get the remote shards of small ranges only in this way, so a rolling upgrade needs it.
func (resolver *Resolver) handleRelayRequest(ctx context.Context, _ peer.Origin, request *wire.RelayShardsRequest) (*wire.RelayShardsResponse, error) {
	view := resolver.Network.GetView()
	if err := request.Range.Validate(); err != nil {
		return nil, err
	}
	if !view.HasGroup(request.Range.ID.GetGroup()) {
		return nil, wire.ErrStale
	}
	relayed := search{Resolver: resolver, priority: wire.PriorityStarted, view: view, chunkRange: request.Range}
	fetched, err := relayed.fetchShards(ctx, request.Slots&view.GetRegionSlots(view.Region), request.Count)
	if errors.Is(err, erasure.ErrTooFewFragments) {
		err = nil // The caller has other sources for the rest.
	}
	response := &wire.RelayShardsResponse{Status: wire.GetStatus(err), Found: fetched.slots}
	for slot := range fetched.slots.All() {
		response.Shards = append(response.Shards, fetched.shards[slot])
	}
	return response, nil
}
