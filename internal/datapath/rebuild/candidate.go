package rebuild

import (
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// minPopularStartCount is what 1.25 views a second sustain: more than one client's retries, and fewer than make a video hot.
const minPopularStartCount = 5.5

// minBurstStartCount is reached by two views within 0.4 s, or three within about 4 s.
const minBurstStartCount = 1.9

// assignment is what a candidate remembers of a cold video that was read recently.
type assignment struct {
	choice     choice
	requestEnd int                    // The end of the chunks that clients have asked for.
	starts     health.DecayingCounter // The views that began.
	// repeats counts the consecutive fetches from repeatedChunk on. They stand for the views whose start a cache has served.
	repeats       health.DecayingCounter
	repeatedChunk int
}

func (assigned *assignment) countRequest(request *wire.ReadChunksRequest, now time.Time) {
	switch {
	case request.Priority == wire.PriorityNew:
		assigned.starts.AddEvent(now, RetentionPeriod)
	case request.Range.Count > 0:
		if request.Range.First != assigned.repeatedChunk {
			assigned.repeats, assigned.repeatedChunk = health.DecayingCounter{}, request.Range.First
		}
		if assigned.repeats.AddEvent(now, RetentionPeriod); assigned.repeats.Count >= max(assigned.starts.Count, minPopularStartCount) {
			assigned.starts = assigned.repeats
		}
	}
}

// answerAsCandidate serves a range from this node's replica, through readReplica. It returns nil if that would block.
func (resolver *Resolver) answerAsCandidate(
	request *wire.ReadChunksRequest, readReplica func(wire.ChunkRange) (localstore.Span, error),
) *wire.ReadChunksResponse {
	wasBehind := resolver.Freshness.IsBehind()
	generation := resolver.Freshness.GetRecordGeneration(request.Range.ID.GetGroup())
	if resolver.Local.MayBeHidden(request.Range.ID) {
		generation = cache.StaleGeneration
	}
	span, err := readReplica(request.Range)
	if errors.Is(err, localstore.ErrWouldBlock) {
		return nil
	}
	span.Generation = generation // From before the read.
	return new(resolver.buildResponse(request.Range.ID, span, err, wasBehind))
}

// tryAnswerOnLoop returns nil if a request of wire.ReadModeReplica has to wait for a disk or for the owner.
func (resolver *Resolver) tryAnswerOnLoop(origin peer.Origin, request *wire.ReadChunksRequest) *wire.ReadChunksResponse {
	if !request.NeedsResolver {
		return nil
	}
	response := resolver.answerAsCandidate(request, resolver.Local.TryReadReplica)
	if response == nil || response.Status != wire.StatusCommitted {
		return response
	}
	view := resolver.Network.GetView()
	if !isOwner(view, request.Range.ID) {
		return nil
	}
	resolver.addRoute(view, request, response, selectResolver(view, origin, request.Range.ID))
	return response
}

// answerInJob answers any request of wire.ReadModeReplica.
func (resolver *Resolver) answerInJob(origin peer.Origin, request *wire.ReadChunksRequest) *wire.ReadChunksResponse {
	readReplica := resolver.Local.ReadReplica
	if request.NeedsResolver {
		readReplica = resolver.Local.ReadReplicaForGateway
	}
	startedAt := time.Now()
	response := resolver.answerAsCandidate(request, readReplica)
	response.Trace = localstore.TraceDiskRead(startedAt, request.WantsTrace)
	if !request.NeedsResolver || response.Status != wire.StatusCommitted {
		return response
	}
	if view := resolver.Network.GetView(); view.HasGroup(request.Range.ID.GetGroup()) {
		resolver.addRoute(view, request, response, resolver.findResolver(view, origin, request))
	}
	return response
}

// addRoute counts a request for a cold video, and names the node that rebuilds it for this region. That is proposed,
// unless the video has a resolver already, so a viral video is rebuilt once. With clustermap.NoNode it names none.
func (resolver *Resolver) addRoute(
	view peer.View, request *wire.ReadChunksRequest, response *wire.ReadChunksResponse, proposed clustermap.NodeIndex,
) {
	id := request.Range.ID
	now := time.Now()
	var isNewChoice, mustAnnounce bool
	response.Target = proposed
	response.HasResolver = proposed != clustermap.NoNode
	resolver.assignments.update(id, now, func(assigned assignment) assignment {
		response.RepeatedEnd = assigned.requestEnd
		if !request.IsBatch {
			assigned.requestEnd = max(assigned.requestEnd, request.Range.GetEnd()+request.FollowingChunks)
			assigned.countRequest(request, now)
		}
		response.IsPopular = assigned.starts.Count >= minPopularStartCount
		if response.HasResolver {
			isNewChoice = !assigned.choice.isUsable(view)
			assigned.choice.proposeResolver(view, proposed)
			response.Target = assigned.choice.resolver
			isWorthAnnouncing := id.GetSizeBytes() > videoid.SmallBytes || assigned.starts.Count >= minBurstStartCount
			// The other candidates forget the resolver after RetentionPeriod, unless the announcement is repeated.
			mustAnnounce = isWorthAnnouncing && time.Duration(now.UnixNano()-assigned.choice.announcedAt) >= RetentionPeriod/2
		}
		if mustAnnounce {
			assigned.choice.announcedAt = now.UnixNano()
		}
		return assigned
	})
	if mustAnnounce {
		announceResolver(view, view.GetRegionCandidates(id.GetGroup(), view.Region), wire.ResolverProposal{ID: id, Resolver: response.Target})
	} else if _, skipped := findEarlierCandidates(view, id); isNewChoice && skipped != 0 {
		announceResolver(view, skipped, wire.ResolverProposal{ID: id, Resolver: response.Target})
	}
	// A gateway outside the video's cell has never called its holders, and so cannot tell.
	response.IsStripeUnreachable = id.GetChunkCount() > 1 && isStripeUnreachable(view, id.GetGroup())
}

func isStripeUnreachable(view peer.View, group uint32) bool {
	return view.GetResponsiveSlots(group, view.GetAllSlots(group)).Count() < view.GetDataFragmentCount(group)
}

// selectResolver prefers the first gateway that asks, which saves a transfer and a digest of every byte.
// A gateway of another cell has no connections to the remote holders, so this node resolves for it.
func selectResolver(view peer.View, origin peer.Origin, id videoid.ID) clustermap.NodeIndex {
	if fetch.IsBatched(view.Map, view.Region, id) {
		return view.SelectRotatingResolver(id.GetGroup())
	}
	if gateway, isNode := view.FindNode(origin.Name); isNode && view.Nodes[gateway].Cell == view.Nodes[view.Self].Cell {
		return gateway
	}
	return view.Self
}
