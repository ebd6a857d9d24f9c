package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	firstRetryDelay = 100 * time.Millisecond
	maxAttemptCount = 4
	// resolverTimeout only ends a call that a resolver has lost. It is long, because a resolver behind a
	// full link queues ranges, and gives up by itself when its holders make no progress.
	resolverTimeout = 2 * time.Minute
	// parentTimeout is the time beyond its latency limit that a parent gets. It covers the levels above that parent,
	// and ends a cycle of gateways that are each other's parents in the trees of two nodes.
	parentTimeout = 500 * time.Millisecond
	// routeLifetime is how long a stream asks the resolver of a cold video without asking a candidate first. It is
	// less than a candidate remembers that resolver.
	routeLifetime = 2 * time.Second
)

// fetchRange returns a range from a replica, or else from a resolver.
func (stream *stream) fetchRange(ctx context.Context, chunkRange wire.ChunkRange) chunkfetch.Answer {
	return stream.retryFetch(ctx, func(ctx context.Context, view peer.View) chunkfetch.Answer {
		call := chunkfetch.Call{View: view, Timer: stream.reader.Timer, Request: wire.ReadChunksRequest{
			Range: chunkRange, FollowingChunks: max(stream.lastChunk+1-chunkRange.GetEnd(), 0), Priority: stream.priority,
		}}
		call.Generation = stream.reader.Freshness.GetGeneration()
		if !stream.route.IsCommitted || time.Since(stream.routedAt) > routeLifetime {
			answer := stream.askCandidates(ctx, call)
			if chunkfetch.IsFinal(answer.Err) {
				return answer
			}
		}
		return stream.searchUnlessAbsent(ctx, view, func(ctx context.Context) chunkfetch.Answer {
			return stream.askResolvers(ctx, call)
		})
	})
}

// retryFetch repeats fetch under a fresh view, which outlasts a restart, a move or a failover.
func (stream *stream) retryFetch(ctx context.Context, fetch func(context.Context, peer.View) chunkfetch.Answer) chunkfetch.Answer {
	for attemptCount, delay := 1, firstRetryDelay; ; attemptCount, delay = attemptCount+1, 3*delay {
		answer := chunkfetch.Answer{Err: errUnknownGroup}
		if view := stream.reader.Network.GetView(); view.HasGroup(stream.id.GetGroup()) {
			answer = fetch(ctx, view)
		}
		if chunkfetch.IsFinal(answer.Err) || errors.Is(answer.Err, errAbsent) {
			return answer
		}
		if stream.route = (chunkfetch.Route{}); attemptCount == 1 {
			var cancel context.CancelFunc
			ctx, cancel = stream.applyDeadline(ctx, true)
			defer cancel()
		}
		if attemptCount == maxAttemptCount || !wait.Sleep(ctx, delay) {
			return chunkfetch.Answer{Err: fmt.Errorf("no source has the video's bytes: attemptCount=%d: %w", attemptCount, answer.Err)}
		}
		if err := stream.reader.CheckServable(stream.id); err != nil {
			return chunkfetch.Answer{Err: err}
		}
	}
}

// locateChunk is askCandidates without the transfer of a chunk. It succeeds if one of them serves a replica, and returns
// the generation of that answer.
func (stream *stream) locateChunk(ctx context.Context, index int) (cache.Generation, error) {
	view := stream.reader.Network.GetView()
	if !view.HasGroup(stream.id.GetGroup()) {
		return cache.StaleGeneration, wire.ErrStale
	}
	request := wire.ReadChunksRequest{Range: wire.ChunkRange{ID: stream.id, First: index}, Priority: stream.priority}
	generation := stream.reader.Freshness.GetGeneration()
	answer := stream.askCandidates(ctx, chunkfetch.Call{View: view, Timer: stream.reader.Timer, Request: request, Generation: generation})
	return answer.Span.Generation, answer.Err
}

// probeSources follows a locateChunk that found no replica. It transfers no chunk, except that of a video
// which has no manifest, and it may be refused like the start of a view.
func (stream *stream) probeSources(ctx context.Context) error {
	if stream.priority = wire.PriorityNew; stream.id.GetManifestBytes() == 0 {
		return stream.probeChunks(ctx, 0)
	}
	checkSources := func(ctx context.Context) (answer chunkfetch.Answer) {
		answer.Span.Generation, answer.Err = stream.reader.CheckSources(ctx, wire.ReadChunksRequest{
			Range: wire.ChunkRange{ID: stream.id}, Priority: stream.priority, IsCommitted: stream.route.IsCommitted, IsHot: stream.route.MayBeHot,
		})
		return answer
	}
	answer := stream.retryFetch(ctx, func(ctx context.Context, view peer.View) chunkfetch.Answer {
		return stream.searchUnlessAbsent(ctx, view, checkSources)
	})
	if answer.Err != nil {
		return answer.Err
	}
	return stream.awaitEvidence(ctx, answer.Span.Generation)
}

// askCandidates asks this region's replica candidates, which answer from their own disks only. So a hedge
// never starts a rebuild. If none has a replica, their answer is the stream's route, unless the read is shed.
func (stream *stream) askCandidates(ctx context.Context, call chunkfetch.Call) chunkfetch.Answer {
	reader, view := stream.reader, call.View
	if err := stream.reserveChunk(ctx, reader.budget.replica); err != nil {
		return chunkfetch.Answer{Err: err}
	}
	nodes := view.GetHolders(stream.id.GetGroup(), view.GetRegionCandidates(stream.id.GetGroup(), view.Region))
	call.Request.Mode, call.Request.NeedsResolver, call.Request.CanJoinTree = wire.ReadModeReplica, true, reader.CanJoinTree
	if reader.HasReplica(stream.id) {
		nodes = slices.Insert(slices.DeleteFunc(nodes, func(node clustermap.NodeIndex) bool { return node == view.Self }), 0, view.Self)
		call.Request.CanJoinTree = false
	}
	if view.IsSlow(nodes[0]) && !view.IsSlow(nodes[1]) {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
	call.Options, call.StopsIfCommitted = peer.Options{Timeout: chunkfetch.DiskTimeout}, true
	call.HedgeBudget, call.HasRemoteBackups = &reader.hedgeBudget, true
	askedAt := time.Now()
	answer := stream.runCall(ctx, call, nodes...)
	if stream.route = answer.Route; !stream.route.IsCommitted {
		return answer
	}
	stream.routedAt = time.Now()
	// A range that was requested before may be rebuilt already.
	isSheddable := stream.priority == wire.PriorityNew && !stream.route.MayBeHot && call.Request.Range.First >= stream.route.RepeatedEnd
	if reader.Shedder.ShouldShed(stream.routedAt.Sub(askedAt), stream.routedAt) && isSheddable {
		reader.ShedCount.Inc()
		answer.Err = wire.ErrOverloaded
	}
	return answer
}

// askResolvers asks one resolver after another. A later slice of a view has no deadline until one has reported a
// failure. So it waits for a full link, also after the loss of a resolver, but not for holders that are out of reach.
func (stream *stream) askResolvers(ctx context.Context, call chunkfetch.Call) (answer chunkfetch.Answer) {
	route, group, part := stream.route, stream.id.GetGroup(), stream.reader.budget.hotResolver
	if route.IsCommitted && !route.MayBeHot {
		if part = stream.reader.budget.resolver; stream.flight != nil {
			stream.flight.MarkCold()
		}
	}
	if err := stream.reserveChunk(ctx, part); err != nil {
		return chunkfetch.Answer{Err: err}
	}
	call.Request.Mode, call.Request.IsCommitted = wire.ReadModeResolve, route.IsCommitted
	if route.MayBeHot {
		call.Request.Priority, call.Request.IsHot = wire.PriorityStarted, true
	}
	// A member of a tree must cache the range for its children.
	call.Request.CanJoinTree = stream.reader.CanJoinTree && (!route.IsCommitted || call.Request.Range.First < route.RepeatedEnd)
	call.Options = peer.Options{Timeout: resolverTimeout, HandlerTime: 2 * call.View.GetCrossRegionRoundTrip(group)}
	// The candidate may have named a node that has just stopped. Only the first reader risks a second rebuild.
	call.StopsIfSuspect = route.HasResolver && route.RepeatedEnd == 0 && stream.id.GetChunkCount() == 1
	if call.StopsIfSuspect { // A batched rebuild takes this long on average, so the ping can leave earlier.
		call.Options.HandlerTime = call.View.GetCrossRegionRoundTrip(group) * 5 / 4
	}
	hasDeadline := stream.priority == wire.PriorityNew
	// Another resolver duplicates no fetch for a request that begins beyond every earlier one.
	isShared := stream.deadline.IsZero() || route.MayBeHot || call.Request.Range.First < max(route.RepeatedEnd, 1)
	for resolvers := listResolvers(call.View, group, route, stream.lateResolver, isShared); len(resolvers) > 0; resolvers = resolvers[1:] {
		answer = stream.askResolver(ctx, call, resolvers, hasDeadline)
		if chunkfetch.IsFinal(answer.Err) || ctx.Err() != nil {
			break
		}
		call.StopsIfSuspect, hasDeadline = false, hasDeadline || !answer.IsUnanswered
	}
	return answer
}

// askResolver waits for the first of resolvers for as long as it is responsive, and hedges to the others.
func (stream *stream) askResolver(
	ctx context.Context, call chunkfetch.Call, resolvers []clustermap.NodeIndex, hasDeadline bool,
) (answer chunkfetch.Answer) {
	ctx, cancel := stream.applyDeadline(ctx, hasDeadline)
	defer cancel()
	if resolvers[0] == call.View.Self {
		answer.Span, answer.Err = stream.reader.Resolve(ctx, call.Request)
	} else {
		answer = stream.runHedgedCall(ctx, call, resolvers[0], resolvers[1:])
	}
	if answer.Err != nil && ctx.Err() != nil {
		answer.Err = context.Cause(ctx)
	}
	return answer
}

// runCall follows a redirect to a parent. If the parent fails, it repeats the call outside the tree.
func (stream *stream) runCall(ctx context.Context, call chunkfetch.Call, nodes ...clustermap.NodeIndex) chunkfetch.Answer {
	answer := call.Run(ctx, nodes...)
	if !errors.Is(answer.Err, wire.ErrRedirect) {
		return answer
	}
	ctx, cancel := stream.applyDeadline(ctx, stream.priority == wire.PriorityNew)
	defer cancel()
	if answer = askParent(ctx, call, answer.Parent); answer.Err == nil {
		return answer
	}
	call.Request.CanJoinTree = false
	return call.Run(ctx, nodes...)
}

// askParent gives up early, because the node that redirected the call can answer it too.
func askParent(ctx context.Context, call chunkfetch.Call, parent clustermap.NodeIndex) chunkfetch.Answer {
	chunkRange := call.Request.Range
	timeout := parentTimeout + chunkfetch.EstimateLatency(call.View.GetLink(parent), chunkRange.GetSizeBytes(), call.Options.HandlerTime).Limit
	ctx, cancel := context.WithTimeout(ctx, timeout) // Unlike the call's own timeout, it includes the transfer.
	defer cancel()
	parentCall := chunkfetch.Call{
		View: call.View, Timer: call.Timer, Request: wire.ReadChunksRequest{Range: chunkRange, Mode: wire.ReadModeParent},
		Options: peer.Options{Timeout: chunkfetch.DiskTimeout}, StopsIfSuspect: true, Generation: call.Generation,
	}
	return parentCall.Run(ctx, parent)
}

// listResolvers returns the nodes to resolve a video, in order: the one that a candidate has named, this
// region's candidates, and this node. Gateways that agree on the first healthy one share one rebuild.
func listResolvers(view peer.View, group uint32, route chunkfetch.Route, lateResolver clustermap.NodeIndex, isShared bool) []clustermap.NodeIndex {
	resolvers := make([]clustermap.NodeIndex, 0, clustermap.CandidateCount+2)
	addResolver := func(node clustermap.NodeIndex) {
		if !slices.Contains(resolvers, node) {
			resolvers = append(resolvers, node)
		}
	}
	if route.HasResolver {
		addResolver(route.Resolver)
	}
	for slot := range view.GetRegionCandidates(group, view.Region).All() {
		addResolver(view.GetNode(group, slot))
	}
	addResolver(view.Self)
	if index := slices.Index(resolvers, lateResolver); index >= 0 {
		resolvers = append(slices.Delete(resolvers, index, index+1), lateResolver)
	}
	// A shared resolver is kept, because on busy cores a suspect node has usually only waited for one.
	isShared = isShared && route.HasResolver && resolvers[0] == route.Resolver
	if state := view.GetHealth(resolvers[0]); state >= health.Unresponsive || state == health.Suspect && !isShared {
		slices.SortStableFunc(resolvers, func(left, right clustermap.NodeIndex) int {
			return cmp.Compare(view.GetHealth(left), view.GetHealth(right))
		})
	}
	return resolvers
}
