// Package rebuild is the side of a read that gateways call. As a replica candidate, a node answers from
// its own disks, and names the resolver of a cold video (assign.go). As the resolver, it gets the chunks
// for the whole region:
//
//	resolver.go -> sources.go -> rebuild.go -> shards.go
//	coalesce       fragments or   admit,        read enough shards,
//	and retain     a replica?     decode        as shardplan.go decides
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
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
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

// Batcher shares messages among the rebuilds of videos that cost messages rather than bytes.
type Batcher interface {
	// IsBatched reports whether the other methods apply to a video.
	IsBatched(view peer.View, id videoid.ID) bool
	// SelectResolver returns the node whose batches a new rebuild should join.
	SelectResolver(view peer.View, id videoid.ID) clustermap.NodeIndex
	// AddRead adds a read to the next message to node, and returns when that message leaves. It does not
	// call receiver before it returns.
	AddRead(view peer.View, node clustermap.NodeIndex, part wire.ShardRange, receiver ShardReceiver) (sendAt time.Time)
}

// ShardReceiver takes the outcome of one read of shards. It must not block.
type ShardReceiver interface {
	ReceiveShards(results []wire.ShardResult)
}

// Options are the dependencies of a Resolver.
type Options struct {
	Network *peer.Network
	Local   *localstore.Store
	Codec   *erasure.Codec
	Cache   *cache.Cache
	Batcher Batcher
	// ServeChild answers wire.ReadModeParent, for which this node acts as a gateway.
	ServeChild chunkfetch.FetchFunc
	// IsDeleted reports whether a deletion of the video has been announced recently.
	IsDeleted  func(id videoid.ID) bool
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Resolver answers the read requests of gateways. It is safe for concurrent use.
type Resolver struct {
	Options
	flights     *chunkfetch.Table
	trees       *fanOutTable
	window      *admission.Window
	assignments assignmentTable
	hedges      health.HedgeBudget

	rebuildCount, shedCount, redirectCount prometheus.Counter
}

// NewResolver returns a Resolver, and registers its handlers.
func NewResolver(options Options) *Resolver {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	resolver := &Resolver{
		Options: options, flights: chunkfetch.NewTable(&options.Network.Workers, retentionBudgetBytes), trees: newFanOutTable(), window: admission.NewWindow(),
		rebuildCount:  newCounter("coralreel_rebuilds_total", "Coalesced fetches of fragments for a read or a promotion."),
		shedCount:     newCounter("coralreel_shed_rebuilds_total", "Rebuilds that admission control refused."),
		redirectCount: newCounter("coralreel_relay_redirects_total", "Fetches that this node redirected to a parent gateway."),
	}
	peer.Handle(options.Network, wire.ReadChunks, resolver.handleReadChunks)
	return resolver
}

// Run expires retained rebuilds and fan-out trees until ctx ends.
func (resolver *Resolver) Run(ctx context.Context) {
	wait.RunPeriodically(ctx, RetentionPeriod/4, func() {
		usedAt := time.Now().Add(-RetentionPeriod)
		resolver.flights.Expire(usedAt)
		resolver.trees.expire(usedAt)
	})
}

// DropRebuilt frees the retained chunks of a video.
func (resolver *Resolver) DropRebuilt(id videoid.ID) { resolver.flights.RemoveVideo(id) }

// DropAllRebuilt frees every retained chunk, and retains none of the rebuilds in progress.
func (resolver *Resolver) DropAllRebuilt() { resolver.flights.Clear() }

func (resolver *Resolver) handleReadChunks(ctx context.Context, origin peer.Origin, request *wire.ReadChunksRequest) (*wire.ReadChunksResponse, error) {
	chunkRange := request.Range
	if err := request.Validate(); err != nil {
		return nil, err
	}
	if resolver.IsDeleted(chunkRange.ID) {
		return buildResponse(localstore.Span{}, videoid.ErrDeleted), nil
	}
	if parent := resolver.chooseParent(origin, request); parent != clustermap.NoNode {
		return &wire.ReadChunksResponse{Status: wire.StatusRedirect, Target: parent}, nil
	}
	switch request.Mode {
	case wire.ReadModeReplica:
		response := buildResponse(resolver.Local.ReadReplica(chunkRange))
		if response.Status == wire.StatusCommitted && request.NeedsResolver {
			response.Target, response.HasResolver = resolver.assignResolver(origin, chunkRange.ID), true
		}
		return response, nil
	case wire.ReadModeStatus:
		_, err := resolver.Local.GetServingEntry(chunkRange.ID)
		return buildResponse(localstore.Span{}, err), nil
	}
	ctx, stop := origin.WatchCancel(ctx)
	defer stop()
	if request.Mode == wire.ReadModeParent {
		return buildResponse(resolver.ServeChild(ctx, chunkRange)), nil
	}
	return buildResponse(resolver.resolveRange(ctx, request)), nil
}

func buildResponse(span localstore.Span, err error) *wire.ReadChunksResponse {
	return &wire.ReadChunksResponse{Status: wire.GetStatus(err), Manifest: span.Manifest, Chunks: span.Chunks}
}

// resolveRange coalesces the searches for a range, and retains their results.
func (resolver *Resolver) resolveRange(ctx context.Context, request *wire.ReadChunksRequest) (localstore.Span, error) {
	if span, isCached := chunkfetch.CopyFromCache(resolver.Cache, request.Range); isCached {
		return span, nil
	}
	base := search{Resolver: resolver, priority: request.Priority, isCommitted: request.IsCommitted, hint: clustermap.NoNode}
	if request.Range.Count == 0 {
		return base.findRange(ctx, request.Range)
	}
	return resolver.flights.Collect(ctx, request.Range, base.findRange)
}

// FetchInBackground reads a range for repair or demotion, from any source. hint is a node that is
// known to have a replica, or clustermap.NoNode.
func (resolver *Resolver) FetchInBackground(ctx context.Context, chunkRange wire.ChunkRange, hint clustermap.NodeIndex) (localstore.Span, error) {
	return search{Resolver: resolver, priority: wire.PriorityBackground, hint: hint}.findRange(ctx, chunkRange)
}
