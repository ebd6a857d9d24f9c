// Package read is the gateway's side of a read. It finds verified chunks of any video:
//
//	cache -> a replica in this region -> the resolver, which rebuilds or fetches them (package rebuild)
//
// stream.go decides which ranges a request needs, and fetch.go gets one, on the request's own goroutine.
//
// Invariants:
//   - Every chunk is verified against its ID before it is returned or cached.
//   - Concurrent misses share one fetch, unless that waits among cold reads.
//   - Only a read that has sent nothing to its client has a deadline, and only the start of a view can be shed.
package read

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// startTimeout bounds the wait for a read's first chunk, so that a client gets its 503 within 5 s.
const startTimeout = 4 * time.Second

// Options are the dependencies of a Reader.
type Options struct {
	Network *peer.Network
	Cache   *cache.Cache
	Timer   *chunkfetch.Timer
	// HasReplica reports, without I/O, whether this node has a replica of the video.
	HasReplica func(id videoid.ID) bool
	// HasStartShards reports whether a region can rebuild the first chunk of the video by itself.
	HasStartShards func(id videoid.ID) bool
	// Resolve answers a request of wire.ReadModeResolve on the caller's goroutine.
	Resolve func(ctx context.Context, request wire.ReadChunksRequest) (localstore.Span, error)
	// CheckSources fails unless a replica or enough fragments of the request's video deliver its manifest.
	CheckSources func(ctx context.Context, request wire.ReadChunksRequest) error
	// CanJoinTree lets other nodes send gateways to this one. It needs a cache.
	CanJoinTree bool
	// CheckServable fails if the video has recently been deleted, or if this node might not learn of that.
	CheckServable func(id videoid.ID) error
	// AwaitTombstoneLookup returns at once, unless this node may lack deletions. It takes at most a second.
	AwaitTombstoneLookup func(id videoid.ID)
	Shedder              *admission.Shedder
	ShedCount            prometheus.Counter
}

// Reader serves reads as a gateway. It is safe for concurrent use.
type Reader struct {
	Options
	flights     chunkfetch.Table
	buffers     buffer.Pool
	budget      memoryBudget
	hedgeBudget health.HedgeBudget
	// purgeCount counts the calls of PurgeCache.
	purgeCount atomic.Uint64
}

// NewReader returns a Reader.
func NewReader(options Options) *Reader { return &Reader{Options: options, budget: newMemoryBudget()} }

// CheckVideo returns nil if the video is readable: it is cached whole, or a replica or enough fragments answer from
// their disks. Neither a commit marker, nor the lack of a tombstone, nor a cached part shows that.
func (reader *Reader) CheckVideo(ctx context.Context, id videoid.ID) error {
	lastChunk := id.GetChunkCount() - 1
	if err := reader.checkBeforeRead(id); err != nil || reader.skipCachedChunks(id, 0, lastChunk) > lastChunk {
		return err
	}
	probe := reader.newStream(id, 0, false)
	defer probe.Close()
	ctx, cancel := probe.applyDeadline(ctx, true)
	defer cancel()
	err := probe.locateChunk(ctx, 0)
	if !chunkfetch.IsFinal(err) {
		err = probe.probeSources(ctx)
	}
	return reader.checkAfterWait(id, err)
}

// IsColdInRegion reports whether a candidate of this region answers with a commit marker instead of a replica.
func (reader *Reader) IsColdInRegion(ctx context.Context, id videoid.ID) bool {
	probe := reader.newStream(id, 0, true)
	defer probe.Close()
	return probe.locateChunk(ctx, 0) != nil && probe.route.IsCommitted
}

// checkBeforeRead is CheckServable for a read that has yet to use the cache or a holder.
func (reader *Reader) checkBeforeRead(id videoid.ID) error {
	reader.AwaitTombstoneLookup(id)
	return reader.CheckServable(id)
}

// checkAfterWait returns waitErr, unless the video was deleted during the wait.
func (reader *Reader) checkAfterWait(id videoid.ID, waitErr error) error {
	return cmp.Or(reader.CheckServable(id), waitErr)
}

// AdmitRange is the admission of a request whose first chunk needed no fetch. It fails if the chunks from
// firstChunk to lastChunk are refused, or are known to be out of reach. It waits for no other region while
// a candidate knows the video's stripe to be reachable.
func (reader *Reader) AdmitRange(ctx context.Context, id videoid.ID, firstChunk, lastChunk int) error {
	index := reader.skipCachedChunks(id, firstChunk, lastChunk)
	if index > lastChunk || reader.HasReplica(id) {
		return nil
	}
	probe := reader.newStream(id, lastChunk, false)
	defer probe.Close()
	probe.priority = classifyRequest(firstChunk, lastChunk, id.GetChunkCount())
	if err := reader.checkAfterWait(id, probe.locateChunk(ctx, index)); chunkfetch.IsFinal(err) {
		return err
	}
	if probe.route.IsCommitted && !probe.route.IsStripeUnreachable {
		return nil
	}
	chunk, err := probe.ReadChunk(ctx, index)
	chunk.Release()
	return err
}

// skipCachedChunks returns the first chunk from index on that is not cached, or one more than lastChunk.
func (reader *Reader) skipCachedChunks(id videoid.ID, index, lastChunk int) int {
	for index <= lastChunk && reader.Cache.Contains(id, index) {
		index++
	}
	return index
}

// GetManifest returns the video's verified manifest.
func (reader *Reader) GetManifest(ctx context.Context, id videoid.ID) (videoid.Manifest, error) {
	if id.GetManifestBytes() == 0 {
		return nil, reader.CheckVideo(ctx, id)
	}
	if err := reader.checkBeforeRead(id); err != nil {
		return nil, err
	}
	if span, isCached := chunkfetch.CopyFromCache(reader.Cache, &reader.buffers, wire.ChunkRange{ID: id}); isCached {
		return span.Manifest, nil
	}
	span, err := reader.fetchUncached(ctx, wire.ChunkRange{ID: id}, wire.PriorityNew)
	return span.Manifest, err
}

// FetchSharedRange reads a range as a stream in progress does, so that a promotion shares its readers' rebuild.
// The caller releases the span.
func (reader *Reader) FetchSharedRange(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	return reader.fetchUncached(ctx, chunkRange, wire.PriorityStarted)
}

func (reader *Reader) fetchUncached(ctx context.Context, chunkRange wire.ChunkRange, priority wire.Priority) (localstore.Span, error) {
	if err := reader.CheckServable(chunkRange.ID); err != nil {
		return localstore.Span{}, err
	}
	stream := reader.newStream(chunkRange.ID, chunkRange.GetEnd()-1, priority != wire.PriorityNew)
	defer stream.Close()
	stream.priority = priority
	answer := stream.fetchRange(ctx, chunkRange)
	if err := reader.checkAfterWait(chunkRange.ID, answer.Err); err != nil {
		answer.Span.Release()
		return localstore.Span{}, err
	}
	return answer.Span, nil
}

// ServeChild returns a range that this gateway has cached or is fetching to another gateway, which was
// redirected to it. It starts no fetch.
func (reader *Reader) ServeChild(ctx context.Context, chunkRange wire.ChunkRange) (span localstore.Span, err error) {
	if flight := reader.flights.Find(chunkRange.ID, chunkRange.First); flight != nil {
		defer flight.Leave()
		if flight.HasChunk(chunkRange.GetEnd() - 1) {
			if err = flight.Wait(ctx); err == nil {
				flight.AppendChunks(&span, chunkRange.First, chunkRange.GetEnd())
			}
			return span, err
		}
	}
	if span, isCached := chunkfetch.CopyFromCache(reader.Cache, &reader.buffers, chunkRange); isCached {
		return span, nil
	}
	return localstore.Span{}, wire.ErrMissing
}

// PurgeCache empties the cache, and keeps the results of the fetches in progress out of it.
func (reader *Reader) PurgeCache() {
	reader.flights.Clear() // First, so that a stream that has seen the new purgeCount joins no older flight.
	reader.purgeCount.Add(1)
	reader.Cache.Clear()
}

// addToCache caches a span whose fetch started at purgeCount.
func (reader *Reader) addToCache(chunkRange wire.ChunkRange, span localstore.Span, purgeCount uint64) {
	chunkfetch.AddToCache(reader.Cache, chunkRange, span)
	// A deletion that purged the cache during the fetch is visible by now.
	if reader.CheckServable(chunkRange.ID) != nil || reader.purgeCount.Load() != purgeCount {
		reader.Cache.Remove(chunkRange.ID)
	}
}
