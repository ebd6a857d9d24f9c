package rebuild

import (
	"math"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// minPopularStartCount is what 1.25 views a second sustain: more than one client's retries, and fewer than make a video hot.
const minPopularStartCount = 5.5

// assignment is what a candidate remembers of a cold video that was read recently.
type assignment struct {
	choice     choice
	requestEnd int             // The end of the chunks that clients have asked for.
	starts     decayingCounter // The views that began.
	// repeats counts the consecutive fetches from repeatedChunk on. They stand for the views whose start a cache has served.
	repeats       decayingCounter
	repeatedChunk int
}

// decayingCounter decays with a time constant of RetentionPeriod.
type decayingCounter struct {
	count     float64
	updatedAt int64 // In Unix nanoseconds.
}

func (counter *decayingCounter) addEvent(now time.Time) {
	counter.count = 1 + counter.count*math.Exp(float64(min(counter.updatedAt-now.UnixNano(), 0))/float64(RetentionPeriod))
	counter.updatedAt = now.UnixNano()
}

func (assigned *assignment) countRequest(request *wire.ReadChunksRequest, now time.Time) {
	switch {
	case request.Priority == wire.PriorityNew:
		assigned.starts.addEvent(now)
	case request.Range.Count > 0:
		if request.Range.First != assigned.repeatedChunk {
			assigned.repeats, assigned.repeatedChunk = decayingCounter{}, request.Range.First
		}
		if assigned.repeats.addEvent(now); assigned.repeats.count >= max(assigned.starts.count, minPopularStartCount) {
			assigned.starts = assigned.repeats
		}
	}
}

// answerAsCandidate serves a range from this node's replica. For a cold video it names the node that
// rebuilds it for this region. Concurrent readers get the same node, so a viral video is rebuilt once.
func (resolver *Resolver) answerAsCandidate(
	origin peer.Origin, request *wire.ReadChunksRequest, wasBehind bool,
) *wire.ReadChunksResponse {
	readReplica := resolver.Local.ReadReplica
	if request.NeedsResolver {
		readReplica = resolver.Local.ReadReplicaForGateway
	}
	generation := resolver.Freshness.GetRecordGeneration(request.Range.ID.GetGroup())
	startedAt := time.Now()
	span, err := readReplica(request.Range)
	span.Generation = generation // From before the read.
	response := new(resolver.buildResponse(request.Range.ID, span, err, wasBehind))
	response.Trace = localstore.TraceDiskRead(startedAt, request.WantsTrace)
	if !request.NeedsResolver || response.Status != wire.StatusCommitted {
		return response
	}
	view, id, now := resolver.Network.GetView(), request.Range.ID, time.Now()
	if view.HasGroup(id.GetGroup()) {
		response.Target = resolver.findResolver(view, origin, request)
		response.HasResolver = response.Target != clustermap.NoNode
	}
	resolver.assignments.update(id, now, func(assigned assignment) assignment {
		response.RepeatedEnd = assigned.requestEnd
		assigned.requestEnd = max(assigned.requestEnd, request.Range.GetEnd()+request.FollowingChunks)
		assigned.countRequest(request, now)
		response.IsPopular = assigned.starts.count >= minPopularStartCount
		return assigned
	})
	// A gateway outside the video's cell has never called its holders, and so cannot tell.
	response.IsStripeUnreachable = id.GetChunkCount() > 1 && isStripeUnreachable(view, id.GetGroup())
	return response
}

func isStripeUnreachable(view peer.View, group uint32) bool {
	return view.HasGroup(group) && view.GetResponsiveSlots(group, view.GetAllSlots(group)).Count() < view.GetDataFragmentCount(group)
}

// selectResolver prefers the first gateway that asks, which saves a transfer and a digest of every byte.
// A gateway of another cell has no connections to the remote holders, so this node resolves for it.
func selectResolver(view peer.View, origin peer.Origin, id videoid.ID) clustermap.NodeIndex {
	if fetch.IsBatched(view.Map, view.Region, id) {
		return SelectBatchResolver(view, id)
	}
	if gateway, isNode := view.FindNode(origin.Name); isNode && view.Nodes[gateway].Cell == view.Nodes[view.Self].Cell {
		return gateway
	}
	return view.Self
}
