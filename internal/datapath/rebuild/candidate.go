package rebuild

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// assignment is what a candidate remembers of a cold video that was read recently.
type assignment struct {
	hasResolver bool
	resolver    clustermap.NodeIndex // Retains the video's bytes.
	requestEnd  int                  // The end of the chunks that clients have asked for.
}

// answerAsCandidate serves a range from this node's replica. For a cold video it names the node that
// rebuilds it for this region. Concurrent readers get the same node, so a viral video is rebuilt once.
func (resolver *Resolver) answerAsCandidate(origin peer.Origin, request *wire.ReadChunksRequest) *wire.ReadChunksResponse {
	if !request.NeedsResolver {
		return buildResponse(resolver.Local.ReadReplica(request.Range))
	}
	response := buildResponse(resolver.Local.ReadReplicaForGateway(request.Range))
	if response.Status != wire.StatusCommitted {
		return response
	}
	view, id := resolver.Network.GetView(), request.Range.ID
	resolver.assignments.update(id, time.Now(), func(assigned assignment) assignment {
		if !assigned.hasResolver || !view.IsResponsive(assigned.resolver) {
			assigned.hasResolver, assigned.resolver = true, resolver.selectResolver(view, origin, id)
		}
		response.HasResolver, response.Target, response.RepeatedEnd = true, assigned.resolver, assigned.requestEnd
		assigned.requestEnd = max(assigned.requestEnd, request.Range.GetEnd()+request.FollowingChunks)
		return assigned
	})
	// A gateway outside the video's cell has never called its holders, and so cannot tell.
	response.IsStripeUnreachable = id.GetChunkCount() > 1 && view.HasGroup(id.GetGroup()) &&
		view.GetResponsiveSlots(id.GetGroup(), view.GetAllSlots()).Count() < view.GetDataFragmentCount()
	return response
}

// selectResolver prefers the first gateway that asks, which saves a transfer and a digest of every byte.
// A gateway of another cell has no connections to the remote holders, so this node resolves for it.
func (resolver *Resolver) selectResolver(view peer.View, origin peer.Origin, id videoid.ID) clustermap.NodeIndex {
	if resolver.Batcher.IsBatched(view, id) {
		return resolver.Batcher.SelectResolver(view, id)
	}
	if gateway, isNode := view.FindNode(origin.Name); isNode && view.Nodes[gateway].Cell == view.Nodes[view.Self].Cell {
		return gateway
	}
	return view.Self
}
