// Package read is the gateway's side of a read. It finds verified chunks of any video:
//
//	cache -> a replica in this region -> the resolver, which rebuilds or fetches them (package rebuild)
//
// stream.go decides which ranges a request needs, and gets each through a flight (packages flight and fetch).
//
// Invariants:
//   - Every chunk is verified against its ID before it is returned or cached.
//   - No client gets stale data, or any data of a late gateway, before a lookup permits it (package freshness).
//   - No client gets a video that a visibility record hides, and the cache has at most stale data of it.
//   - Concurrent misses share one fetch.
//   - Only a read that has sent nothing to its client has a deadline, and only the start of a view can be shed.
package read

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/flight"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// extraBudgetBytes bounds the chunks that all streams hold besides those of fetch.Reservation. No stream waits for it.
const extraBudgetBytes = 64 << 20

// tierTimeout and fetch.StartTimeout together keep a 503 within 5 s.
const tierTimeout = 400 * time.Millisecond

// purgeCounterCount makes it rare that a suspended stream skips the cache because of another video's purge.
const purgeCounterCount = 1024

// Options are the dependencies of a Reader.
type Options struct {
	Network   *peer.Network
	Cache     *cache.Cache
	Fetcher   *fetch.Fetcher
	Freshness *freshness.Tracker
	// HasReplica reports, without I/O, whether this node has a replica of the video.
	HasReplica func(id videoid.ID) bool
	// CheckServable fails if the video has recently been deleted, or if this node might not learn of that.
	CheckServable func(id videoid.ID) error
	// CheckFence is the part of CheckServable that a cache hit needs too.
	CheckFence func() error
	// AwaitEvidence returns nil once a lookup permits a read of the video's data of generation.
	AwaitEvidence func(ctx context.Context, id videoid.ID, generation cache.Generation) error
}

// Reader serves reads as a gateway. It is safe for concurrent use.
type Reader struct {
	Options
	ctx         context.Context
	loopReads   sync.Pool
	flights     *flight.Table
	buffers     buffer.Pool
	extraBudget *semaphore.Weighted
	purgeCounts [purgeCounterCount]atomic.Uint32 // By the hash of the video.
}

// NewReader returns a Reader that works until ctx ends.
func NewReader(ctx context.Context, options Options) *Reader {
	reader := &Reader{Options: options, ctx: ctx, extraBudget: semaphore.NewWeighted(extraBudgetBytes)}
	reader.loopReads.New = func() any { return new(loopRead) }
	reader.flights = flight.NewTable(ctx, flight.Options{
		Loops: options.Network.GetLoops(), Fetcher: options.Fetcher,
		AcceptAnswer: reader.isWorthCaching, AddToCache: reader.addToCache, RemoveFromCache: options.Cache.Remove,
	})
	return reader
}

// PurgeVideo removes a deleted or hidden video from the cache, and keeps the flights and streams in progress from adding it again.
// Those can outlast the time for which CheckServable knows of the deletion.
func (reader *Reader) PurgeVideo(id videoid.ID) {
	reader.getPurgeCounter(id).Add(1)
	reader.flights.RemoveVideo(id)
	reader.Cache.Remove(id)
}

func (reader *Reader) getPurgeCounter(id videoid.ID) *atomic.Uint32 {
	return &reader.purgeCounts[id.GetHash()%purgeCounterCount]
}

// CheckVideo returns nil if the video is readable: it is cached whole, or a replica or enough fragments answer from
// their disks. Neither a commit marker, nor the lack of a tombstone, nor a cached part shows that.
func (reader *Reader) CheckVideo(ctx context.Context, id videoid.ID) error {
	return reader.checkVideo(ctx, reader.newStream(id, 0, false))
}

// CheckVideoIgnoringRecord is CheckVideo, except that it succeeds for a hidden video that is readable.
func (reader *Reader) CheckVideoIgnoringRecord(ctx context.Context, id videoid.ID) (isRetained bool, err error) {
	probe := reader.newStream(id, 0, false)
	probe.ignoresRecord = true
	err = reader.checkVideo(ctx, probe)
	return errors.Is(probe.hiddenErr, videoid.ErrRetained), err
}

func (reader *Reader) checkVideo(ctx context.Context, probe *stream) error {
	defer probe.Close()
	if err := probe.checkBeforeFetch(ctx); err != nil {
		return err
	}
	id := probe.id
	if index, generation := reader.skipCachedChunks(id, 0, id.GetChunkCount()-1); index == id.GetChunkCount() {
		return probe.awaitEvidence(ctx, generation)
	}
	ctx, cancel := context.WithDeadlineCause(ctx, probe.deadline, fetch.ErrStartTimeout)
	defer cancel()
	generation, err := probe.locateChunk(ctx, 0)
	if err == nil {
		err = probe.awaitEvidence(ctx, generation)
	} else if !fetch.IsFinal(err) {
		err = probe.probeSources(ctx)
	}
	return reader.checkAfterWait(id, err)
}

// IsColdInRegion reports whether a candidate of this region answers with a commit marker instead of a replica.
func (reader *Reader) IsColdInRegion(ctx context.Context, id videoid.ID) bool {
	probe := reader.newStream(id, 0, true)
	defer probe.Close()
	_, err := probe.locateChunk(ctx, 0)
	return err != nil && probe.route.IsCommitted
}

// IsHotVideo reports whether a request for the chunks from firstChunk to lastChunk would need no cold read: this
// region does not keep the video cold, or its candidate counts it as popular. It transfers no chunk, and counts
// the start of a view toward that popularity. It is false if no candidate answers within tierTimeout.
func (reader *Reader) IsHotVideo(ctx context.Context, id videoid.ID, firstChunk, lastChunk int) bool {
	if reader.HasReplica(id) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, tierTimeout)
	defer cancel()
	probe := reader.newStream(id, lastChunk, true)
	probe.priority = classifyRequest(firstChunk, lastChunk, id.GetChunkCount())
	_, err := probe.locateChunk(ctx, 0)
	return err == nil || ctx.Err() == nil && (!probe.route.IsCommitted || probe.route.MayBeHot)
}

// checkAfterWait returns waitErr, unless the video was deleted during the wait.
func (reader *Reader) checkAfterWait(id videoid.ID, waitErr error) error {
	return cmp.Or(reader.CheckServable(id), waitErr)
}

// AdmitRange is the admission of a request whose first chunk needed no fetch. It fails if the chunks from
// firstChunk to lastChunk are refused, or are known to be out of reach. It waits for no other region while
// a candidate knows the video's stripe to be reachable.
func (reader *Reader) AdmitRange(ctx context.Context, id videoid.ID, firstChunk, lastChunk int) error {
	index, generation := reader.skipCachedChunks(id, firstChunk, lastChunk)
	isLocal := index > lastChunk
	if !isLocal && reader.HasReplica(id) {
		isLocal = true
		generation = min(generation, reader.Freshness.GetRecordGeneration(id.GetGroup()))
	}
	if isLocal && !reader.Freshness.NeedsEvidence(generation) {
		return nil
	}
	probe := reader.newStream(id, lastChunk, false)
	defer probe.Close()
	probe.priority = classifyRequest(firstChunk, lastChunk, id.GetChunkCount())
	if probe.priority == wire.PriorityNew {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, probe.deadline, fetch.ErrStartTimeout)
		defer cancel()
	}
	if err := probe.awaitEvidence(ctx, generation); err != nil || isLocal {
		return err
	}
	generation, err := probe.locateChunk(ctx, index)
	if err == nil {
		err = probe.awaitEvidence(ctx, generation)
	}
	if err := reader.checkAfterWait(id, err); fetch.IsFinal(err) || isHiddenError(err) {
		return err
	}
	if probe.route.IsCommitted && !probe.route.IsStripeUnreachable {
		return nil
	}
	chunk, err := probe.admitChunk(ctx, index)
	chunk.Release()
	return err
}

// skipCachedChunks returns the first chunk from index on that is not cached, or one more than lastChunk. It also returns
// the lowest generation of the chunks before that one.
func (reader *Reader) skipCachedChunks(id videoid.ID, index, lastChunk int) (uncachedIndex int, minGeneration cache.Generation) {
	minGeneration = math.MaxUint32
	for ; index <= lastChunk; index++ {
		generation, isCached := reader.Cache.GetGeneration(id, index)
		if !isCached {
			break
		}
		minGeneration = min(minGeneration, generation)
	}
	return index, minGeneration
}

// GetCachedChunk returns a chunk from memory, and never blocks. It misses if the read needs a lookup.
func (reader *Reader) GetCachedChunk(id videoid.ID, index int) (cache.Chunk, bool) {
	if reader.CheckFence() != nil {
		return cache.Chunk{}, false
	}
	chunk, isCached := reader.Cache.Get(id, index)
	if isCached && reader.Freshness.NeedsEvidence(chunk.Generation) && !reader.Freshness.PermitsRead(id, chunk.Generation, time.Now()) {
		chunk.Release()
		return cache.Chunk{}, false
	}
	return chunk, isCached
}

// CheckRecords fails unless a replica or enough fragments of the video answer from their disks, stale or not.
func (reader *Reader) CheckRecords(ctx context.Context, id videoid.ID) error {
	request := wire.ReadChunksRequest{Range: wire.ChunkRange{ID: id}, Priority: wire.PriorityStarted}
	if id.GetManifestBytes() == 0 {
		request.Range.Count = 1
	}
	span, _, err := reader.flights.FetchPrivately(ctx, fetch.Goal{Request: request, Role: fetch.RoleResolver, IsProbe: true})
	span.Release()
	return err
}

// FetchSharedRange reads a range as a stream in progress does, so that a promotion shares its readers' rebuild.
// It needs no lookup, because the new replica is served under its holder's tombstones. The caller releases the span.
func (reader *Reader) FetchSharedRange(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	if err := reader.CheckServable(chunkRange.ID); err != nil {
		return localstore.Span{}, err
	}
	return reader.newStream(chunkRange.ID, chunkRange.GetEnd()-1, true).fetchUncached(ctx, chunkRange)
}

// fetchUncached fetches one range outside the shared flights and the cache.
func (stream *stream) fetchUncached(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	span, _, err := stream.reader.flights.FetchPrivately(ctx, stream.createGoal(chunkRange))
	if err := stream.reader.checkAfterWait(chunkRange.ID, err); err != nil {
		span.Release()
		return localstore.Span{}, err
	}
	return span, nil
}

// locateChunk asks this region's candidates, without the transfer of a chunk. If one serves a replica, it returns the
// generation of that answer. Otherwise their answer is the stream's route.
func (stream *stream) locateChunk(ctx context.Context, index int) (cache.Generation, error) {
	request := wire.ReadChunksRequest{Range: wire.ChunkRange{ID: stream.id, First: index}, Priority: stream.priority}
	span, route, err := stream.reader.flights.FetchPrivately(ctx, fetch.Goal{Request: request, Role: fetch.RoleLocator})
	stream.route = route
	return span.Generation, err
}

// probeSources follows a locateChunk that found no replica. It transfers no chunk, except that of a video
// which has no manifest, and it may be refused like the start of a view.
func (stream *stream) probeSources(ctx context.Context) error {
	stream.priority = wire.PriorityNew
	if stream.id.GetManifestBytes() == 0 {
		return stream.probeChunks(ctx, 0)
	}
	goal := stream.createGoal(wire.ChunkRange{ID: stream.id})
	goal.IsProbe = true
	goal.Request.IsHot = stream.route.MayBeHot
	span, _, err := stream.reader.flights.FetchPrivately(ctx, goal)
	if err != nil {
		return err
	}
	return stream.awaitEvidence(ctx, span.Generation)
}

// ServeChild returns a range that this gateway has cached or is fetching to another gateway, which was
// redirected to it. It starts no fetch.
func (reader *Reader) ServeChild(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
	waiter := flight.Waiter{End: chunkRange.GetEnd(), Mode: flight.ModeJoin}
	err := reader.flights.AwaitFlight(ctx, &fetch.Goal{Request: wire.ReadChunksRequest{Range: chunkRange}}, &waiter)
	if err == nil && len(waiter.Span.Chunks) == chunkRange.Count {
		waiter.Reservation.Release()
		return waiter.Span, nil
	}
	waiter.Release()
	if span, isCached := flight.CopyFromCache(reader.Cache, &reader.buffers, chunkRange); isCached {
		return span, nil
	}
	return localstore.Span{}, wire.ErrMissing
}

// isWorthCaching admits a rebuilt range on its second read, by this gateway or recently by any of its region.
// Most cold videos are read once.
func (reader *Reader) isWorthCaching(chunkRange wire.ChunkRange, answer *fetch.Answer) bool {
	if answer.Class == workclass.Batch {
		return false
	}
	return !answer.Route.IsCommitted || chunkRange.First < answer.Route.RepeatedEnd ||
		reader.Cache.RecordMiss(chunkRange.ID, chunkRange.First, int(chunkRange.GetSizeBytes()))
}

func (reader *Reader) addToCache(chunkRange wire.ChunkRange, span localstore.Span) {
	span.Generation = reader.Freshness.ApplyEvidence(chunkRange.ID, span.Generation)
	flight.AddToCache(reader.Cache, chunkRange, span)
	// A deletion or a record that purged the cache during the fetch is visible by now.
	if reader.CheckServable(chunkRange.ID) != nil || reader.Freshness.IsHidden(chunkRange.ID) {
		reader.Cache.Remove(chunkRange.ID)
	}
}
