// Package read finds verified chunks of any video, from the cheapest source that has them:
//
//	gateway memory -> own replica -> regional owner -> (local replica | fragments | remote replica)
//
// Invariants:
//   - Every chunk is verified against its ID before it is returned, cached or retained.
//   - Concurrent misses share one fetch at the gateway, and one rebuild at the owner.
//   - Only a gateway sends a request that the receiver may forward, so no two nodes wait on each other.
//
// Who acts as the owner affects cost only: any node can resolve any video. Two more roles take load
// off the owner:
//   - A parent is a gateway that serves a range from its cache to later gateways (fanout.go).
//   - A relay gathers the fragments of a small range in its region on behalf of an owner (relay.go).
package read

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// fetchTimeout bounds one fetch with its retries, so that a client gets its 503 within 5 s.
	fetchTimeout = 4 * time.Second
	// callTimeout bounds one call to a peer that keeps answering pings.
	callTimeout = 3500 * time.Millisecond
	// A rebuild crosses about eight run queues, and a hot read one or two. So congestionDelay beyond
	// the round trip means that hot reads are starting to wait too.
	congestionDelay = 80 * time.Millisecond
	// readAheadBudgetBytes bounds the read-ahead of all streams together.
	readAheadBudgetBytes = 64 << 20
	// demandBudgetBytes bounds the chunks that streams need now, and that no read-ahead covers.
	demandBudgetBytes = 64 << 20
)

// Options are the dependencies of a Reader.
type Options struct {
	Network *peer.Network
	Local   *localstore.Store
	Codec   *erasure.Codec
	Cache   *cache.Cache
	// CanJoinTree lets owners send other gateways to this one. It needs a cache.
	CanJoinTree bool
	// IsDeleted reports whether a deletion of the video has been announced recently.
	IsDeleted  func(id videoid.ID) bool
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Reader serves reads as a gateway and as a regional owner. It is safe for concurrent use.
type Reader struct {
	Options
	ctx            context.Context     // Shared fetches outlive the request that started them.
	fetchTimeout   *wait.SharedTimeout // Of a flight in fetches.
	rebuildTimeout *wait.SharedTimeout // Of a flight in rebuilds.
	fetches        *flightTable        // As a gateway.
	rebuilds       *flightTable        // As an owner.
	recentFetches  recentSet
	batcher        *cellBatcher
	fanOut         *fanOutTable
	admission      *admission.Controller
	readAhead      *semaphore.Weighted
	demand         *semaphore.Weighted

	rebuildCount, shedCount, redirectCount prometheus.Counter
}

// NewReader returns a Reader that works until ctx ends, and registers its handlers.
func NewReader(ctx context.Context, options Options) *Reader {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	reader := &Reader{
		Options: options, ctx: ctx,
		fetchTimeout: wait.NewSharedTimeout(ctx, fetchTimeout), rebuildTimeout: wait.NewSharedTimeout(ctx, callTimeout),
		fetches: newFlightTable(), rebuilds: newFlightTable(), fanOut: newFanOutTable(), batcher: &cellBatcher{network: options.Network},
		admission:     admission.NewController(admission.Options{CongestionDelay: congestionDelay, MaxQueueDelay: fetchTimeout / 2, ShedsUnderCongestion: true}),
		readAhead:     semaphore.NewWeighted(readAheadBudgetBytes),
		demand:        semaphore.NewWeighted(demandBudgetBytes),
		rebuildCount:  newCounter("coralreel_rebuilds_total", "Coalesced fetches of fragments for a read or a promotion."),
		shedCount:     newCounter("coralreel_shed_rebuilds_total", "Rebuilds that admission control refused."),
		redirectCount: newCounter("coralreel_relay_redirects_total", "Fetches that this owner sent to another gateway."),
	}
	peer.Handle(options.Network, wire.ReadChunks, reader.handleReadChunks)
	peer.Handle(options.Network, wire.GatherCells, reader.handleGatherCells)
	return reader
}

// Run expires retained rebuilds and fan-out trees until the reader's context ends.
func (reader *Reader) Run() {
	wait.RunPeriodically(reader.ctx, time.Second, func() {
		reader.rebuilds.expire(time.Now())
		reader.fanOut.expire(time.Now())
	})
}

// Purge removes a deleted video from this node's memory. Options.IsDeleted must already report it.
func (reader *Reader) Purge(id videoid.ID) {
	reader.Cache.Remove(id)
	reader.DropRebuilt(id)
}

// PurgeAll removes every video from this node's memory.
func (reader *Reader) PurgeAll() {
	reader.Cache.Clear()
	reader.rebuilds.expire(time.Now().Add(2 * retentionPeriod))
}

// DropRebuilt frees the bytes that this node has retained as the video's owner.
func (reader *Reader) DropRebuilt(id videoid.ID) { reader.rebuilds.removeVideo(id) }

// CheckVideo returns nil if a holder confirms that the video is not deleted.
func (reader *Reader) CheckVideo(ctx context.Context, id videoid.ID) error {
	if reader.Cache.Contains(id, 0) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	_, err := reader.retryFetch(ctx, id, func(ctx context.Context, view peer.View) (localstore.Span, error) {
		group := id.GetGroup()
		localSlots := view.GetRegionCandidates(view.Region)
		nodes := append(view.GetHolders(group, localSlots), view.GetHolders(group, view.GetCandidateSlots()&^localSlots)...)
		return askInTurn(ctx, view, nodes, &wire.ReadChunksRequest{Range: wire.ChunkRange{ID: id}, Mode: wire.ReadModeStatus}, foreground)
	})
	return err
}

// GetManifest returns the video's verified manifest.
func (reader *Reader) GetManifest(ctx context.Context, id videoid.ID) (videoid.Manifest, error) {
	if id.GetManifestBytes() == 0 {
		return nil, reader.CheckVideo(ctx, id)
	}
	if span, isCached := reader.copyFromCache(wire.ChunkRange{ID: id}); isCached {
		return span.Manifest, nil
	}
	span, err := reader.Fetch(ctx, wire.ChunkRange{ID: id})
	return span.Manifest, err
}

func (reader *Reader) handleReadChunks(ctx context.Context, origin peer.Origin, request *wire.ReadChunksRequest) (*wire.ReadChunksResponse, error) {
	chunkRange := request.Range
	if err := chunkRange.Validate(); err != nil {
		return nil, err
	}
	var span localstore.Span
	var err error
	switch {
	case reader.IsDeleted(chunkRange.ID):
		err = videoid.ErrDeleted
	case request.Mode == wire.ReadModeReplica:
		span, err = reader.Local.ReadReplica(chunkRange)
	case request.Mode == wire.ReadModeStatus:
		_, err = reader.Local.GetServingEntry(chunkRange.ID)
	case request.Mode == wire.ReadModeParent:
		span, err = reader.readAsParent(ctx, chunkRange)
	case request.Mode == wire.ReadModeResolve:
		if parent, isRedirected := reader.chooseParent(origin, request); isRedirected {
			return &wire.ReadChunksResponse{Status: wire.StatusRedirect, Parent: parent}, nil
		}
		span, err = reader.readAsOwner(ctx, chunkRange)
	default:
		return nil, fmt.Errorf("unknown read mode=%d", request.Mode)
	}
	return &wire.ReadChunksResponse{Status: wire.GetStatus(err), Manifest: span.Manifest, Chunks: span.Chunks}, nil
}

// isFinal reports whether trying another source after err would be wrong or harmful.
func isFinal(err error) bool {
	return err == nil || errors.Is(err, videoid.ErrDeleted) || errors.Is(err, wire.ErrOverloaded)
}

// addToCache caches a verified span. Checking for a deletion afterwards closes the race with Purge.
func (reader *Reader) addToCache(chunkRange wire.ChunkRange, span localstore.Span) {
	id := chunkRange.ID
	if len(span.Manifest) > 0 && !reader.Cache.Contains(id, cache.ManifestIndex) {
		reader.Cache.Add(id, cache.ManifestIndex, span.Manifest)
	}
	for position, chunk := range span.Chunks {
		reader.Cache.Add(id, chunkRange.First+position, chunk)
	}
	if reader.IsDeleted(id) {
		reader.Cache.Remove(id)
	}
}

// copyFromCache returns a span that stays valid after eviction, if the cache has all of it.
func (reader *Reader) copyFromCache(chunkRange wire.ChunkRange) (span localstore.Span, isCached bool) {
	copyChunk := func(index int) []byte {
		chunk, isCached := reader.Cache.Get(chunkRange.ID, index)
		if !isCached {
			return nil
		}
		defer chunk.Release()
		return append([]byte(nil), chunk.Data...)
	}
	if chunkRange.ID.GetManifestBytes() > 0 {
		if span.Manifest = copyChunk(cache.ManifestIndex); span.Manifest == nil {
			return localstore.Span{}, false
		}
	}
	for index := chunkRange.First; index < chunkRange.GetEnd(); index++ {
		chunk := copyChunk(index)
		if chunk == nil {
			return localstore.Span{}, false
		}
		span.Chunks = append(span.Chunks, chunk)
	}
	return span, true
}

// CheckNotDeleted returns videoid.ErrDeleted if this node has recently received the video's deletion.
func (reader *Reader) CheckNotDeleted(id videoid.ID) error {
	if reader.IsDeleted(id) {
		return videoid.ErrDeleted
	}
	return nil
}
