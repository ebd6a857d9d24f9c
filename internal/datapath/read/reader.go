// Package read is the gateway's side of a read. It finds verified chunks of any video:
//
//	cache -> a replica in this region -> the resolver, which rebuilds or fetches them (package rebuild)
//
// stream.go decides which ranges a request needs and when, and fetch.go gets one range.
//
// Invariants:
//   - Every chunk is verified against its ID before it is returned or cached.
//   - Concurrent misses share one fetch, which is canceled once no request waits for it.
//   - Only a read that has sent nothing to its client has a deadline or can be shed.
package read

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// startTimeout bounds the wait for a read's first chunk, so that a client gets its 503 within 5 s.
	startTimeout = 4 * time.Second
	// readAheadBudgetBytes bounds the read-ahead of all streams together.
	readAheadBudgetBytes = 64 << 20
	// demandBudgetBytes bounds the chunks that streams need now, and that no read-ahead covers.
	demandBudgetBytes = 64 << 20
)

// Options are the dependencies of a Reader.
type Options struct {
	Network *peer.Network
	Cache   *cache.Cache
	// HasReplica reports, without I/O, whether this node has a replica of the video.
	HasReplica func(id videoid.ID) bool
	// CanJoinTree lets other nodes send gateways to this one. It needs a cache.
	CanJoinTree bool
	// CheckServable fails if the video has recently been deleted, or if this node might not learn of that.
	CheckServable func(id videoid.ID) error
}

// Reader serves reads as a gateway. It is safe for concurrent use.
type Reader struct {
	Options
	flights   *chunkfetch.Table
	hedges    health.HedgeBudget
	readAhead *semaphore.Weighted
	demand    *semaphore.Weighted
	// purgeCount counts the calls of PurgeCache.
	purgeCount atomic.Uint64
}

// NewReader returns a Reader.
func NewReader(options Options) *Reader {
	return &Reader{
		Options: options, flights: chunkfetch.NewTable(&options.Network.Workers, 0),
		readAhead: semaphore.NewWeighted(readAheadBudgetBytes), demand: semaphore.NewWeighted(demandBudgetBytes),
	}
}

// CheckVideo returns nil if a holder confirms that the video is not deleted.
func (reader *Reader) CheckVideo(ctx context.Context, id videoid.ID) error {
	if reader.Cache.Contains(id, 0) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	_, err := reader.retryFetch(ctx, id, func(view peer.View) (localstore.Span, error) {
		group, localSlots := id.GetGroup(), view.GetRegionCandidates(view.Region)
		call := chunkfetch.Call{
			View: view, Nodes: append(view.GetHolders(group, localSlots), view.GetHolders(group, view.GetCandidateSlots()&^localSlots)...),
			Request: wire.ReadChunksRequest{Range: wire.ChunkRange{ID: id}, Mode: wire.ReadModeStatus},
			Options: peer.Options{Timeout: chunkfetch.DiskTimeout}, Hedges: &reader.hedges, IsDecisive: chunkfetch.IsFinal,
		}
		return localstore.Span{}, call.Run(ctx).Err
	})
	return err
}

// CheckReachable fails if the chunks from firstChunk to lastChunk are known to be out of reach: too few
// holders respond for a rebuild, and no replica supplies the first one that is not cached.
func (reader *Reader) CheckReachable(ctx context.Context, id videoid.ID, firstChunk, lastChunk int) error {
	for firstChunk <= lastChunk && reader.Cache.Contains(id, firstChunk) {
		firstChunk++
	}
	view := reader.Network.GetView()
	if firstChunk > lastChunk || !view.HasGroup(id.GetGroup()) ||
		view.GetResponsiveSlots(id.GetGroup(), view.GetAllSlots()).Count() >= view.GetDataFragmentCount() {
		return nil
	}
	probe := reader.OpenStream(id, firstChunk, false)
	defer probe.Close()
	chunk, err := probe.ReadChunk(ctx, firstChunk)
	if err == nil {
		chunk.Release()
	}
	return err
}

// GetManifest returns the video's verified manifest.
func (reader *Reader) GetManifest(ctx context.Context, id videoid.ID) (videoid.Manifest, error) {
	if id.GetManifestBytes() == 0 {
		return nil, reader.CheckVideo(ctx, id)
	}
	if span, isCached := chunkfetch.CopyFromCache(reader.Cache, wire.ChunkRange{ID: id}); isCached {
		return span.Manifest, nil
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	span, err := reader.fetchRange(ctx, wire.ChunkRange{ID: id}, wire.PriorityNew)
	return span.Manifest, err
}

// FetchSharedRange reads a range as a stream in progress does, so that a promotion shares its readers' rebuild.
func (reader *Reader) FetchSharedRange(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	return reader.fetchRange(ctx, chunkRange, wire.PriorityStarted)
}

// ServeChild returns a range that this gateway has cached or is fetching to another gateway, which was
// redirected to it. It starts no fetch.
func (reader *Reader) ServeChild(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	if flight := reader.flights.Find(chunkRange.ID, chunkRange.First); flight != nil {
		defer flight.Leave()
		if flight.Range == chunkRange {
			return flight.Wait(ctx)
		}
	}
	if span, isCached := chunkfetch.CopyFromCache(reader.Cache, chunkRange); isCached {
		return span, nil
	}
	return localstore.Span{}, wire.ErrMissing
}

// PurgeCache empties the cache, and keeps the results of the fetches in progress out of it.
func (reader *Reader) PurgeCache() {
	reader.purgeCount.Add(1)
	reader.flights.Clear()
	reader.Cache.Clear()
}

// startFlight starts or joins the fetch of the first chunk of chunkRange, whose result is cached.
func (reader *Reader) startFlight(chunkRange wire.ChunkRange, priority wire.Priority, release func()) *chunkfetch.Flight {
	return reader.flights.Start(chunkRange, func(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
		purgeCount := reader.purgeCount.Load()
		span, err := reader.fetchRange(ctx, chunkRange, priority)
		if err == nil {
			chunkfetch.AddToCache(reader.Cache, chunkRange, span)
			// A deletion that purged the cache during the fetch is visible by now.
			if reader.CheckServable(chunkRange.ID) != nil || reader.purgeCount.Load() != purgeCount {
				reader.Cache.Remove(chunkRange.ID)
			}
		}
		return span, err
	}, release)
}
