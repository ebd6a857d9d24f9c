// Package rebuild is the side of a read that gateways call. As a replica candidate, a node answers from
// its own disks, and names the resolver of a cold video (candidate.go). As the resolver, it gets the chunks
// for the whole region:
//
//	resolver.go -> readahead.go -> sources.go -> rebuild.go -> shardfetch.go
//	coalesce       follow each     fragments or   admit,        read enough shards,
//	and retain     view            a replica?     decode        which shards.go collects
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
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/cache"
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

// Batcher shares messages among the rebuilds of videos that cost messages rather than bytes.
type Batcher interface {
	// IsBatched reports whether the other methods apply to a video.
	IsBatched(view peer.View, id videoid.ID) bool
	// SelectResolver returns the node whose batches a new rebuild should join.
	SelectResolver(view peer.View, id videoid.ID) clustermap.NodeIndex
	// OpenBatch returns the time until the next messages leave.
	OpenBatch(view peer.View, id videoid.ID) time.Duration
	// AddRead adds a read to the next message to node. receiver gets its result with index.
	AddRead(view peer.View, node clustermap.NodeIndex, part wire.ShardRange, receiver ShardReceiver, index int)
}

// ShardReceiver takes the results of the request at index, which are nil after a failure, and returns its
// latency. It does not block, and retains the buffers that it keeps.
type ShardReceiver interface {
	ReceiveShards(index int, ranges []wire.ShardRange, results []wire.ShardResult) (latency time.Duration)
}

// Options are the dependencies of a Resolver.
type Options struct {
	Network   *peer.Network
	Local     *localstore.Store
	Cache     *cache.Cache
	Timer     *chunkfetch.Timer
	Batcher   Batcher
	Freshness *freshness.Tracker
	// ServeChild answers wire.ReadModeParent, for which this node acts as a gateway.
	ServeChild func(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error)
	// IsDeleted reports whether a deletion of the video has been announced recently.
	IsDeleted  func(id videoid.ID) bool
	Shedder    *admission.Shedder
	ShedCount  prometheus.Counter
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Resolver answers the read requests of gateways. It is safe for concurrent use.
type Resolver struct {
	Options
	ctx         context.Context // Ends the read-ahead.
	flights     chunkfetch.Table
	buffers     buffer.Pool
	trees       *fanOutTable
	window      *admission.Window
	hotWindow   *admission.Window // For popular videos, so that they wait for no cold one.
	assignments recentTable[assignment]
	views       recentTable[viewProgress]

	rebuildCount, redirectCount, extraShardBytes prometheus.Counter
}

// NewResolver returns a Resolver that works until ctx ends, and registers its handlers.
func NewResolver(ctx context.Context, options Options) *Resolver {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	resolver := &Resolver{
		Options: options, ctx: ctx, trees: newFanOutTable(), window: admission.NewWindow(), hotWindow: admission.NewWindow(),
		rebuildCount:    newCounter("coralreel_rebuilds_total", "Coalesced fetches of fragments for a read or a promotion."),
		redirectCount:   newCounter("coralreel_relay_redirects_total", "Fetches that this node redirected to a parent gateway."),
		extraShardBytes: newCounter("coralreel_extra_shard_bytes_total", "Shard bytes requested from other regions beyond a rebuild's minimum."),
	}
	resolver.flights.RetentionBudgetBytes = retentionBudgetBytes
	// A slow or paused client may still come for what was read ahead.
	resolver.flights.KeepUnread = func(unread wire.ChunkRange, span localstore.Span) { chunkfetch.AddToCache(options.Cache, unread, span) }
	peer.Handle(options.Network, wire.ReadChunks, resolver.handleReadChunks)
	peer.Handle(options.Network, wire.ProposeResolver, resolver.handleProposeResolver)
	return resolver
}

// Run expires retained rebuilds and fan-out trees until ctx ends.
func (resolver *Resolver) Run(ctx context.Context) {
	wait.RunOnTicks(ctx, time.Second, func() {
		usedAt := time.Now().Add(-RetentionPeriod)
		resolver.flights.Expire(usedAt)
		resolver.trees.expire(usedAt)
	})
}

// DropRebuilt frees the retained chunks of a video. They can move to the cache, so a purge calls it first.
func (resolver *Resolver) DropRebuilt(id videoid.ID) { resolver.flights.RemoveVideo(id) }

// DropAllRebuilt is DropRebuilt for every video.
func (resolver *Resolver) DropAllRebuilt() { resolver.flights.Clear() }

func (resolver *Resolver) handleReadChunks(
	ctx context.Context, origin peer.Origin, request *wire.ReadChunksRequest,
) (*wire.ReadChunksResponse, error) {
	wasBehind := resolver.Freshness.IsBehind() // The node may catch up after it has read the data.
	response, err := resolver.readChunks(ctx, origin, request)
	if err == nil && wasBehind {
		response.Freshness = wire.FreshnessStale
	}
	return response, err
}

func (resolver *Resolver) readChunks(
	ctx context.Context, origin peer.Origin, request *wire.ReadChunksRequest,
) (*wire.ReadChunksResponse, error) {
	chunkRange := request.Range
	if err := request.Validate(); err != nil {
		return nil, err
	}
	if resolver.IsDeleted(chunkRange.ID) {
		return &wire.ReadChunksResponse{Status: wire.StatusDeleted}, nil
	}
	if parent := resolver.chooseParent(origin, request); parent != clustermap.NoNode {
		return &wire.ReadChunksResponse{Status: wire.StatusRedirect, Target: parent}, nil
	}
	if request.Mode == wire.ReadModeReplica {
		return resolver.answerAsCandidate(origin, request), nil
	}
	ctx, stop := origin.WatchCancel(ctx)
	defer stop()
	if request.Mode == wire.ReadModeParent {
		span, err := resolver.ServeChild(ctx, chunkRange)
		return resolver.buildResponse(chunkRange.ID, span, err), nil
	}
	span, err := resolver.Resolve(ctx, *request)
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err() // A node that shuts down must not say that the holders have failed.
	}
	return resolver.buildResponse(chunkRange.ID, span, err), nil
}

func (resolver *Resolver) buildResponse(id videoid.ID, span localstore.Span, err error) *wire.ReadChunksResponse {
	isCurrent := err == nil && resolver.Freshness.ApplyEvidence(id, span.Generation) == resolver.Freshness.GetGeneration()
	return &wire.ReadChunksResponse{
		Status: wire.GetStatus(err), Manifest: span.Manifest, Chunks: span.Chunks, Owners: span.Owners,
		Freshness: wire.GetFreshness(isCurrent),
	}
}

// Resolve returns a range from any source. It coalesces the searches, and retains their results. The caller
// releases the span.
func (resolver *Resolver) Resolve(ctx context.Context, request wire.ReadChunksRequest) (span localstore.Span, err error) {
	requested := request.Range
	if span, isCached := chunkfetch.CopyFromCache(resolver.Cache, &resolver.buffers, requested); isCached {
		return span, nil
	}
	base := resolver.newSearch(&request)
	if requested.Count == 0 {
		answer := base.findRange(ctx, requested)
		return answer.Span, answer.Err
	}
	demandEnd := requested.GetEnd()
	// On a full link every resolver is late, and a second rebuild would add to the cause.
	replacesResolver := request.IsHedge && !resolver.isLocalStart(requested, request.Priority)
	if replacesResolver && !resolver.flights.Contains(requested.ID, requested.First) && resolver.selectWindow(request.IsHot).IsCongested() {
		return localstore.Span{}, wire.ErrOverloaded
	}
	if requested.ID.GetChunkCount() > 1 && !request.IsHedge {
		demandEnd = resolver.startReadAhead(&request)
	}
	for first := requested.First; first < requested.GetEnd(); first = requested.First + len(span.Chunks) {
		next := wire.ChunkRange{ID: requested.ID, First: first, Count: min(getRangeEnd(first), demandEnd) - first}
		flight, isLeader := resolver.flights.Join(next)
		if isLeader {
			base.leadFlight(ctx, flight)
		} else if request.IsHot {
			flight.MarkHot()
		}
		if err = flight.Wait(ctx); err == nil {
			flight.AppendChunks(&span, first, requested.GetEnd())
		}
		flight.Leave()
		mustRetry := errors.Is(err, chunkfetch.ErrAbandoned) || errors.Is(err, wire.ErrOverloaded) && !isLeader && request.IsHot
		if err != nil && (!mustRetry || ctx.Err() != nil) {
			span.Release()
			return localstore.Span{}, err
		}
	}
	if replacesResolver {
		resolver.assignToSelf(requested.ID)
	}
	return span, nil
}

// CheckSources fails unless a replica, or as many fragments as a rebuild needs, deliver the manifest that request
// asks for. It uses no cached or retained chunk, and returns the generation of their answers.
func (resolver *Resolver) CheckSources(ctx context.Context, request wire.ReadChunksRequest) (cache.Generation, error) {
	probe := resolver.newSearch(&request)
	probe.isProbe = true
	answer := probe.findRange(ctx, request.Range)
	answer.Span.Release()
	return answer.Span.Generation, answer.Err
}

// FetchInBackground reads a range for repair or demotion, from any source. hint is a node that is
// known to have a replica, or clustermap.NoNode. The caller releases the span.
func (resolver *Resolver) FetchInBackground(
	ctx context.Context, chunkRange wire.ChunkRange, hint clustermap.NodeIndex,
) (localstore.Span, error) {
	answer := search{Resolver: resolver, priority: wire.PriorityBackground, hint: hint}.findRange(ctx, chunkRange)
	return answer.Span, answer.Err
}
