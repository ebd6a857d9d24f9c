package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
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
	// parentTimeout leaves a new read half of its time for asking without the tree. It also ends a cycle
	// of gateways that are each other's parents in the trees of two nodes.
	parentTimeout = startTimeout / 2
)

// fetchRange returns a range from a replica in this region, or else from a resolver.
func (reader *Reader) fetchRange(ctx context.Context, chunkRange wire.ChunkRange, priority wire.Priority) (localstore.Span, error) {
	return reader.retryFetch(ctx, chunkRange.ID, func(view peer.View) (localstore.Span, error) {
		request := wire.ReadChunksRequest{Range: chunkRange, CanJoinTree: reader.CanJoinTree, Priority: priority}
		answer := reader.askCandidates(ctx, view, request)
		if chunkfetch.IsFinal(answer.Err) {
			return answer.Span, answer.Err
		}
		request.IsCommitted = errors.Is(answer.Err, wire.ErrCommitted)
		for _, resolver := range listResolvers(view, chunkRange.ID.GetGroup(), answer.Resolver) {
			if answer = reader.askResolver(ctx, view, resolver, request); chunkfetch.IsFinal(answer.Err) || ctx.Err() != nil {
				break
			}
		}
		return answer.Span, answer.Err
	})
}

// retryFetch repeats fetch under a fresh view, which outlasts a restart, a move or a failover.
func (reader *Reader) retryFetch(ctx context.Context, id videoid.ID, fetch func(peer.View) (localstore.Span, error)) (localstore.Span, error) {
	for attemptCount, delay := 1, firstRetryDelay; ; attemptCount, delay = attemptCount+1, 3*delay {
		if err := reader.CheckServable(id); err != nil {
			return localstore.Span{}, err
		}
		span, err := localstore.Span{}, wire.ErrStale
		if view := reader.Network.GetView(); view.HasGroup(id.GetGroup()) {
			span, err = fetch(view)
		}
		if chunkfetch.IsFinal(err) {
			return span, err
		}
		if attemptCount == maxAttemptCount || !wait.Sleep(ctx, delay) {
			return localstore.Span{}, fmt.Errorf("no source has the video's bytes: attemptCount=%d: %w", attemptCount, err)
		}
	}
}

// askCandidates asks this region's replica candidates, which answer from their own disks only. So a hedge
// never starts a rebuild. wire.ErrCommitted means that the video is cold in this region.
func (reader *Reader) askCandidates(ctx context.Context, view peer.View, request wire.ReadChunksRequest) chunkfetch.Answer {
	id := request.Range.ID
	nodes := view.GetHolders(id.GetGroup(), view.GetRegionCandidates(view.Region))
	if reader.HasReplica(id) {
		nodes = slices.Insert(slices.DeleteFunc(nodes, func(node clustermap.NodeIndex) bool { return node == view.Self }), 0, view.Self)
		request.CanJoinTree = false
	}
	request.Mode, request.NeedsResolver = wire.ReadModeReplica, true
	return reader.runCall(ctx, chunkfetch.Call{
		View: view, Nodes: nodes, Request: request, Options: peer.Options{Timeout: chunkfetch.DiskTimeout},
		IsDecisive: func(err error) bool { return chunkfetch.IsFinal(err) || errors.Is(err, wire.ErrCommitted) },
	})
}

// askResolver waits for resolver for as long as it is responsive.
func (reader *Reader) askResolver(ctx context.Context, view peer.View, resolver clustermap.NodeIndex, request wire.ReadChunksRequest) chunkfetch.Answer {
	request.Mode = wire.ReadModeResolve
	request.CanJoinTree = request.CanJoinTree && resolver != view.Self
	options := peer.Options{Timeout: resolverTimeout, HandlerTime: 2 * view.GetCrossRegionRoundTrip(request.Range.ID.GetGroup())}
	return reader.runCall(ctx, chunkfetch.Call{
		View: view, Nodes: []clustermap.NodeIndex{resolver}, Request: request, Options: options, IsDecisive: chunkfetch.IsFinal,
	})
}

// runCall follows a redirect to a parent. If the parent fails, it repeats the call outside the tree.
func (reader *Reader) runCall(ctx context.Context, call chunkfetch.Call) chunkfetch.Answer {
	call.Hedges = &reader.hedges
	repeated := call
	answer := call.Run(ctx)
	if answer.Parent == clustermap.NoNode {
		return answer
	}
	parentCall := chunkfetch.Call{
		View: call.View, Nodes: []clustermap.NodeIndex{answer.Parent},
		Request: wire.ReadChunksRequest{Range: call.Request.Range, Mode: wire.ReadModeParent},
		Options: peer.Options{Timeout: parentTimeout, HandlerTime: call.Options.HandlerTime}, Hedges: call.Hedges, IsDecisive: chunkfetch.IsFinal,
	}
	if answer = parentCall.Run(ctx); answer.Err == nil {
		return answer
	}
	repeated.Request.CanJoinTree = false
	return repeated.Run(ctx)
}

// listResolvers returns the nodes to resolve a video, in order: the one that a candidate has named, this
// region's candidates, and this node. Gateways that agree on the first healthy one share one rebuild.
func listResolvers(view peer.View, group uint32, named clustermap.NodeIndex) []clustermap.NodeIndex {
	resolvers := make([]clustermap.NodeIndex, 0, clustermap.CandidateCount+2)
	addResolver := func(node clustermap.NodeIndex) {
		if node != clustermap.NoNode && !slices.Contains(resolvers, node) {
			resolvers = append(resolvers, node)
		}
	}
	addResolver(named)
	for slot := range view.GetRegionCandidates(view.Region).All() {
		addResolver(view.GetNode(group, slot))
	}
	addResolver(view.Self)
	if view.GetHealth(resolvers[0]) != health.Responsive {
		slices.SortStableFunc(resolvers, func(left, right clustermap.NodeIndex) int {
			return cmp.Compare(view.GetHealth(left), view.GetHealth(right))
		})
	}
	return resolvers
}
