// Package rebuild is the side of a read that gateways call. As a replica candidate, a node answers from
// its own disks, and names the resolver of a cold video (candidate.go). As the resolver, it gets the chunks
// for the whole region, reads ahead of each view, and retains the results (resolve.go).
//
// Invariants:
//   - Every chunk is verified against its ID before it is returned or retained.
//   - Concurrent requests share one rebuild, and so do those that follow within RetentionPeriod.
//   - A resolver sends only requests that are answered from a disk, so no two nodes wait on each other.
//
// Any node can resolve any video, so the choice of the resolver affects cost only.
package rebuild

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/flight"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// RetentionPeriod keeps rebuilt chunks after their last use for longer than heat reports and a
	// promotion take, so that a viral video is rebuilt once.
	RetentionPeriod = 4 * time.Second
	// retentionBudgetBytes bounds the retained chunks. It holds the largest usual video.
	retentionBudgetBytes = 96 << 20
)

// Options are the dependencies of a Resolver.
type Options struct {
	Network   *peer.Network
	Local     *localstore.Store
	Cache     *cache.Cache
	Fetcher   *fetch.Fetcher
	Gate      *admission.Gate
	Freshness *freshness.Tracker
	// ServeChild answers wire.ReadModeParent, for which this node acts as a gateway.
	ServeChild func(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error)
	// IsDeleted reports whether a deletion of the video has been announced recently.
	IsDeleted  func(id videoid.ID) bool
	Registerer prometheus.Registerer
}

// Resolver answers the read requests of gateways. It is safe for concurrent use.
type Resolver struct {
	Options
	ctx           context.Context
	flights       *flight.Table
	buffers       buffer.Pool
	trees         *fanOutTable
	assignments   recentTable[assignment]
	views         recentTable[viewSet]
	rebuiltVideos recentTable[bool]
	refusals      recentTable[health.DecayingCounter]

	rebuildCount, redirectCount prometheus.Counter
}

// NewResolver returns a Resolver that works until ctx ends, and registers its handlers.
func NewResolver(ctx context.Context, options Options) *Resolver {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	resolver := &Resolver{
		Options: options, ctx: ctx, trees: newFanOutTable(),
		rebuildCount:  newCounter("coralreel_rebuilds_total", "Coalesced fetches of fragments for a read or a promotion."),
		redirectCount: newCounter("coralreel_relay_redirects_total", "Fetches that this node redirected to a parent gateway."),
	}
	resolver.flights = flight.NewTable(ctx, flight.Options{
		Loops: options.Network.GetLoops(), Fetcher: options.Fetcher, RetentionBudgetBytes: retentionBudgetBytes,
		AcceptAnswer: resolver.countRebuild, RemoveFromCache: options.Cache.Remove,
		AddToCache: func(unread wire.ChunkRange, span localstore.Span) { flight.AddToCache(options.Cache, unread, span) },
	})
	peer.HandleOnLoop(options.Network, wire.ReadChunks, resolver.dispatchRead)
	peer.Handle(options.Network, wire.ReadChunks, resolver.handleReadChunks)
	peer.Handle(options.Network, wire.ProposeResolver, resolver.handleProposeResolver)
	return resolver
}

// Run expires retained rebuilds and fan-out trees until ctx ends.
func (resolver *Resolver) Run(ctx context.Context) {
	wait.RunOnTicks(ctx, time.Second, func() {
		usedAt := time.Now().Add(-RetentionPeriod)
		resolver.flights.ExpireFlights(usedAt)
		resolver.trees.expire(usedAt)
	})
}

// DropRebuilt frees the retained chunks of a video. They can move to the cache, so a purge calls it first.
func (resolver *Resolver) DropRebuilt(id videoid.ID) { resolver.flights.RemoveVideo(id) }

// DropAllRebuilt is DropRebuilt for every video.
func (resolver *Resolver) DropAllRebuilt() { resolver.flights.RemoveAllVideos() }

// countRebuild counts the consecutive ranges of a video once. The resolver retains them instead of caching them.
func (resolver *Resolver) countRebuild(chunkRange wire.ChunkRange, answer *fetch.Answer) (shouldCache bool) {
	if !answer.IsRebuilt {
		return false
	}
	isContinuation := chunkRange.First > 0 && resolver.flights.HasChunk(chunkRange.ID, chunkRange.First-1)
	if head.HasHeads(chunkRange.ID) { // The previous range may be from a head, which is no rebuild.
		resolver.rebuiltVideos.update(chunkRange.ID, time.Now(), func(wasRebuilt bool) bool {
			isContinuation = isContinuation && wasRebuilt
			return true
		})
	}
	if !isContinuation {
		resolver.rebuildCount.Inc()
	}
	return false
}

func (resolver *Resolver) dispatchRead(loop *eventloop.Loop, served *servedRead) {
	request := &served.Request
	if err := request.Validate(); err != nil {
		served.SendResponse(loop, nil, err)
		return
	}
	// A resolver's fetch makes this check itself, once its flight is in the table.
	if request.Mode != wire.ReadModeResolve && resolver.IsDeleted(request.Range.ID) {
		served.SendResponse(loop, &wire.ReadChunksResponse{Status: wire.StatusDeleted}, nil)
		return
	}
	if request.RemainingTime > 0 && request.RemainingTime < loop.GetQueueTime() { // Its client has had its 503.
		served.SendResponse(loop, &wire.ReadChunksResponse{Status: wire.StatusOverloaded}, nil)
		return
	}
	switch parent := resolver.chooseParent(served.Origin, request); {
	case parent != clustermap.NoNode:
		served.SendResponse(loop, &wire.ReadChunksResponse{Status: wire.StatusRedirect, Target: parent}, nil)
	case request.Mode == wire.ReadModeResolve:
		resolver.startResolution(loop, served)
	case request.Mode == wire.ReadModeReplica:
		resolver.dispatchReplicaRead(loop, served)
	default:
		served.RunHandler(loop, eventloop.JobLong)
	}
}

func (resolver *Resolver) dispatchReplicaRead(loop *eventloop.Loop, served *servedRead) {
	switch response := resolver.tryAnswerOnLoop(served.Origin, &served.Request); {
	case response != nil:
		served.SendResponse(loop, response, nil)
	case served.Request.Range.GetSizeBytes() <= eventloop.MaxInlineBytes:
		served.RunHandler(loop, eventloop.JobShort)
	default:
		served.RunHandler(loop, eventloop.JobLong)
	}
}

// handleReadChunks is the job that answers as a candidate or as a parent.
func (resolver *Resolver) handleReadChunks(
	ctx context.Context, origin peer.Origin, request *wire.ReadChunksRequest,
) (*wire.ReadChunksResponse, error) {
	if request.Mode == wire.ReadModeReplica {
		return resolver.answerInJob(origin, request), nil
	}
	wasBehind := resolver.Freshness.IsBehind()
	ctx, stop := origin.WatchCancel(ctx)
	defer stop()
	span, err := resolver.ServeChild(ctx, request.Range)
	return new(resolver.buildResponse(request.Range.ID, span, err, wasBehind)), nil
}

// buildResponse takes over span. wasBehind is from before the read, because the node may catch up after it.
func (resolver *Resolver) buildResponse(id videoid.ID, span localstore.Span, err error, wasBehind bool) wire.ReadChunksResponse {
	isCurrent := err == nil && !wasBehind &&
		resolver.Freshness.ApplyEvidence(id, span.Generation) == resolver.Freshness.GetGeneration()
	return wire.ReadChunksResponse{
		Status: wire.GetStatus(err), Manifest: span.Manifest, Chunks: span.Chunks, Owners: span.Owners,
		Freshness: wire.GetFreshness(isCurrent),
	}
}

// FetchInBackground reads a range for repair or demotion, from any source. hint is a node that is
// known to have a replica, or clustermap.NoNode. The caller releases the span.
func (resolver *Resolver) FetchInBackground(
	ctx context.Context, chunkRange wire.ChunkRange, hint clustermap.NodeIndex,
) (localstore.Span, error) {
	span, _, err := resolver.flights.FetchPrivately(ctx, fetch.Goal{
		Request: wire.ReadChunksRequest{Range: chunkRange, Priority: wire.PriorityBackground},
		Role:    fetch.RoleResolver, HasHint: hint != clustermap.NoNode, Hint: hint,
	})
	return span, err
}
