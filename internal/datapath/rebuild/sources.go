package rebuild

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// backgroundTimeout replaces chunkfetch.DiskTimeout for the fetches that no client waits for.
const backgroundTimeout = 30 * time.Second

// search finds one range among the replicas and the fragments of all nodes.
type search struct {
	*Resolver
	priority       wire.Priority
	isCommitted    bool                 // A candidate of this region has the commit marker and no replica.
	isPrefetch     bool                 // The client needs no later chunk.
	isProbe        bool                 // The manifest must come from as many fragments as a rebuild needs.
	hint           clustermap.NodeIndex // A node that has a replica, or clustermap.NoNode.
	isHot, isHedge bool                 // As in wire.ReadChunksRequest.
	flight         *chunkfetch.Flight   // The one that the search leads, or nil.

	// Set by findRange.
	view       peer.View
	chunkRange wire.ChunkRange
	generation cache.Generation
}

func (resolver *Resolver) newSearch(request *wire.ReadChunksRequest) search {
	return search{
		Resolver: resolver, priority: request.Priority, hint: clustermap.NoNode,
		isCommitted: request.IsCommitted, isPrefetch: request.FollowingChunks == 0, isHot: request.IsHot, isHedge: request.IsHedge,
	}
}

func (search search) leadFlight(ctx context.Context, flight *chunkfetch.Flight) {
	search.flight = flight
	_ = flight.RunFetch(func() (chunkfetch.Answer, bool) { // The flight keeps the error.
		return search.findRange(ctx, flight.Range), ctx.Err() != nil
	})
}

// findRange tries the most likely source first. It rebuilds once: as soon as the stripe is known to be
// committed, or else after the last replica source. Replicas are released only after the stripe is
// committed, so a move between tiers cannot hide both.
func (search search) findRange(ctx context.Context, chunkRange wire.ChunkRange) (answer chunkfetch.Answer) {
	search.generation = search.Freshness.GetGeneration()
	// A later deletion removes the caller's flight. After an earlier one, that flight would move its chunks to the cache.
	if search.IsDeleted(chunkRange.ID) {
		return chunkfetch.Answer{Err: videoid.ErrDeleted}
	}
	search.view, search.chunkRange = search.Network.GetView(), chunkRange
	if !search.view.HasGroup(chunkRange.ID.GetGroup()) {
		return chunkfetch.Answer{Err: wire.ErrStale}
	}
	if !search.isCommitted {
		if answer.Err = wire.ErrMissing; !search.mustHedgeOwnReplica() {
			answer.Span, answer.Err = search.readOwnReplica(chunkRange, search.Local.ReadReplica)
		}
		if !chunkfetch.IsFinal(answer.Err) && !errors.Is(answer.Err, wire.ErrCommitted) {
			answer = search.askReplicas(ctx, true)
		}
		if chunkfetch.IsFinal(answer.Err) {
			return answer
		}
	}
	if answer.Span, answer.Err = search.rebuildRange(ctx); chunkfetch.IsFinal(answer.Err) || ctx.Err() != nil {
		return answer
	}
	if fromReplica := search.askReplicas(ctx, false); chunkfetch.IsFinal(fromReplica.Err) {
		return fromReplica
	}
	return answer
}

// mustHedgeOwnReplica reports whether a client would wait for this node's disk, which is then read through a call.
func (search *search) mustHedgeOwnReplica() bool {
	return search.priority != wire.PriorityBackground && search.Local.HasReplica(search.chunkRange.ID)
}

// askReplicas asks the nodes that may have a replica, this region's first. With stopsIfCommitted it
// gives up once one of them has released its own.
func (search *search) askReplicas(ctx context.Context, stopsIfCommitted bool) chunkfetch.Answer {
	view := search.view
	local := view.GetHolders(search.chunkRange.ID.GetGroup(), view.GetRegionCandidates(search.chunkRange.ID.GetGroup(), view.Region))
	local = slices.DeleteFunc(local, func(node clustermap.NodeIndex) bool { return node == view.Self })
	if search.mustHedgeOwnReplica() {
		local = slices.Insert(local, 0, view.Self)
	}
	call := chunkfetch.Call{
		View: view, Timer: search.Timer, Options: search.getCallOptions(false), HasRemoteBackups: search.priority != wire.PriorityBackground,
		Request: wire.ReadChunksRequest{Range: search.chunkRange, Mode: wire.ReadModeReplica}, Generation: search.generation,
	}
	answer := call.Run(ctx, local...)
	if chunkfetch.IsFinal(answer.Err) || stopsIfCommitted && errors.Is(answer.Err, wire.ErrCommitted) {
		return answer
	}
	call.Options, call.StopsIfCommitted, call.HasRemoteBackups = search.getCallOptions(true), stopsIfCommitted, false
	if search.priority != wire.PriorityBackground {
		// A video with replicas is new or hot, and so goes ahead of every rebuild.
		return call.Run(ctx, search.listRemoteSources(local)...)
	}
	call.HedgeDelay = backgroundTimeout / 3 // Background work fills links, and no client waits for it.
	answer.Err = search.window.Run(ctx, search.describeOperation(), func() error {
		answer = call.Run(ctx, search.listRemoteSources(local)...)
		return answer.Err
	})
	return answer
}

// listRemoteSources returns the hint and then the other regions' candidates, alternating between the regions.
func (search *search) listRemoteSources(asked []clustermap.NodeIndex) (sources []clustermap.NodeIndex) {
	view, group := search.view, search.chunkRange.ID.GetGroup()
	addSource := func(node clustermap.NodeIndex) {
		if node >= 0 && int(node) < len(view.Nodes) && !slices.Contains(asked, node) && !slices.Contains(sources, node) {
			sources = append(sources, node)
		}
	}
	addSource(search.hint)
	regions := search.orderRemoteRegions(uint64(group))
	holders := [...][]clustermap.NodeIndex{
		view.GetHolders(group, view.GetRegionCandidates(group, regions[0])), view.GetHolders(group, view.GetRegionCandidates(group, regions[1])),
	}
	for position := range 2 * clustermap.CandidateCount {
		for _, regional := range holders {
			if position < len(regional) {
				addSource(regional[position])
			}
		}
	}
	return sources
}

// getCallOptions puts background work, and read-ahead between regions, on the bulk connections. On the
// others they would fill TCP's congestion window ahead of the single chunks that clients wait for.
func (search *search) getCallOptions(isRemote bool) peer.Options {
	switch {
	case search.priority == wire.PriorityBackground:
		return peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout}
	case search.chunkRange.Count > 1 && isRemote:
		// A client waits, so a cut link must show sooner than for other bulk calls.
		return peer.Options{Class: rpc.ClassBulk, Timeout: chunkfetch.DiskTimeout, HandlerTime: rpc.BackgroundHandlerTime / 2}
	}
	return peer.Options{Timeout: chunkfetch.DiskTimeout}
}

func (search *search) getShardBytes() int64 {
	return search.chunkRange.GetSizeBytes() / int64(search.view.GetDataFragmentCount(search.chunkRange.ID.GetGroup()))
}

// orderRemoteRegions returns the other two regions, the better one first. Between equals seed decides,
// which spreads the traffic over both links.
func (search *search) orderRemoteRegions(seed uint64) [2]int {
	view, group := search.view, search.chunkRange.ID.GetGroup()
	first := (view.Region + 1 + int(seed%2)) % clustermap.RegionCount
	second := clustermap.RegionCount - view.Region - first
	// A region needs only enough holders for its share of a rebuild, and one to spare.
	neededCount := view.GetWidth(group) - 2
	countUsable := func(region int) (usableCount int) {
		for slot := region * view.GetWidth(group); slot < (region+1)*view.GetWidth(group) && usableCount < neededCount; slot++ {
			if node := view.GetNode(group, slot); view.GetHealth(node) == health.Responsive && !view.IsSlow(node) {
				usableCount++
			}
		}
		return usableCount
	}
	firstLink, secondLink := view.GetLink(view.GetNode(group, first*view.GetWidth(group))), view.GetLink(view.GetNode(group, second*view.GetWidth(group)))
	// A link that is avoided yields no measurements, so it is tried again once they are old.
	shardBytes := search.getShardBytes()
	isFirstFull := firstLink.PredictLatency(shardBytes) > secondLink.GetLatencyLimit(shardBytes)+secondLink.RoundTrip &&
		time.Since(firstLink.GetLastReadTime()) < health.DownTimeout
	if firstCount := countUsable(first); firstCount < neededCount && countUsable(second) > firstCount ||
		isFirstFull && countUsable(second) == neededCount {
		return [2]int{second, first}
	}
	return [2]int{first, second}
}
