package read

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/flight"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// rangeChunks is what a stream fetches at once: 1 MiB, which stays in the processor's cache from the socket
// to the client. Ranges end on its multiples, so whole reads, a CDN's slices and fan-out trees share them.
const rangeChunks = 4

// stream reads a part of one video for one request, on that request's goroutine. It does not read ahead:
// a replica is a local round trip away, and the resolver reads ahead between regions.
type stream struct {
	reader    *Reader
	id        videoid.ID
	lastChunk int
	priority  wire.Priority
	isBatch   bool      // As of the latest flight.
	deadline  time.Time // Zero once the client has a part of its response.

	route fetch.Route

	// ignoresRecord makes the stream read a hidden video. hiddenErr is then the refusal that it has ignored last.
	ignoresRecord bool
	hiddenErr     error

	waiter     flight.Waiter // Its span is the current range.
	firstChunk int           // Of the current range.
	index      int           // The chunk of the current range that was read last.
	purgeCount uint32        // Of the video, before the fetch of the current range.
	extraBytes int64         // The stream's share of the reader's extraBudget.
}

// OpenStream returns a stream that fetches nothing beyond lastChunk. isStarted says that the client
// already has a part of its response.
func (reader *Reader) OpenStream(id videoid.ID, lastChunk int, isStarted bool) cache.Stream {
	return reader.newStream(id, lastChunk, isStarted)
}

// OpenStreamIgnoringRecord is OpenStream for an export, which also reads a video that is blocked or retained.
func (reader *Reader) OpenStreamIgnoringRecord(id videoid.ID, lastChunk int) cache.Stream {
	opened := reader.newStream(id, lastChunk, false)
	opened.ignoresRecord = true
	return opened
}

func (reader *Reader) newStream(id videoid.ID, lastChunk int, isStarted bool) *stream {
	opened := &stream{reader: reader, id: id, lastChunk: lastChunk, priority: wire.PriorityStarted}
	if !isStarted {
		opened.deadline = time.Now().Add(fetch.StartTimeout)
	}
	return opened
}

// classifyRequest returns the priority of a request that has sent nothing.
func classifyRequest(firstChunk, lastChunk, chunkCount int) wire.Priority {
	if admission.IsViewStart(firstChunk, lastChunk, chunkCount) {
		return wire.PriorityNew
	}
	return wire.PriorityStarted
}

// ReadChunk returns one verified chunk. The first one is the stream's admission.
func (stream *stream) ReadChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if stream.deadline.IsZero() {
		return stream.getChunk(ctx, index)
	}
	priority := classifyRequest(index, stream.lastChunk, stream.id.GetChunkCount())
	if !workclass.HasClass(ctx, workclass.Started) {
		stream.priority = priority
	} else if priority == wire.PriorityNew { // No node refuses this view, and no fetch enforces its deadline.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, stream.deadline, fetch.ErrStartTimeout)
		defer cancel()
	}
	return stream.admitChunk(ctx, index)
}

// admitChunk returns the first chunk that a request needs, with the stream's priority and deadline.
func (stream *stream) admitChunk(ctx context.Context, index int) (cache.Chunk, error) {
	chunk, err := stream.getChunk(ctx, index)
	// A head supplies the first chunk even if the others are out of reach.
	if err == nil && stream.route.IsStripeUnreachable {
		if err = stream.probeChunks(ctx, index+1); err != nil {
			chunk.Release()
		}
	}
	if err != nil {
		return cache.Chunk{}, err
	}
	stream.priority, stream.deadline = wire.PriorityStarted, time.Time{}
	return chunk, nil
}

// probeChunks fetches the first chunk from index on that is not cached, if there is one.
func (stream *stream) probeChunks(ctx context.Context, index int) error {
	index, generation := stream.reader.skipCachedChunks(stream.id, index, stream.lastChunk)
	if index > stream.lastChunk {
		return stream.awaitEvidence(ctx, generation)
	}
	chunk, err := stream.getChunk(ctx, index)
	chunk.Release()
	return err
}

// getChunk returns a chunk that the client may get.
func (stream *stream) getChunk(ctx context.Context, index int) (cache.Chunk, error) {
	chunk, err := stream.loadChunk(ctx, index)
	if err != nil {
		return cache.Chunk{}, err
	}
	if err := stream.awaitEvidence(ctx, chunk.Generation); err != nil {
		chunk.Release()
		return cache.Chunk{}, err
	}
	return chunk, nil
}

// checkBeforeFetch refuses a video that is known to be deleted or hidden, so that its reads reach no holder's disk.
func (stream *stream) checkBeforeFetch(ctx context.Context) error {
	if err := stream.reader.CheckServable(stream.id); err != nil {
		return err
	}
	return stream.awaitEvidence(ctx, math.MaxUint32) // Data of that generation needs a lookup only if its video is hidden.
}

// needsLookup reports whether a read of data of generation depends on Options.AwaitEvidence. A fetch that began before
// the video's record arrived has no stale mark.
func (stream *stream) needsLookup(generation cache.Generation) bool {
	return stream.reader.Freshness.NeedsEvidence(generation) || stream.reader.Freshness.IsHidden(stream.id)
}

// awaitEvidence returns nil once the client may get data of generation, which usually is at once.
//
// A new read keeps its deadline. A later slice of a view may have waited for a full link until now, so it gets another
// fetch.StartTimeout. A response that has begun can only be truncated, so it waits as long as it would for a resolver.
func (stream *stream) awaitEvidence(ctx context.Context, generation cache.Generation) error {
	if !stream.needsLookup(generation) {
		return nil
	}
	deadline := stream.deadline
	if deadline.IsZero() {
		deadline = time.Now().Add(fetch.ResolverTimeout)
	} else if stream.priority != wire.PriorityNew {
		deadline = time.Now().Add(fetch.StartTimeout)
	}
	lookupCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := stream.reader.AwaitEvidence(lookupCtx, stream.id, generation)
	if stream.ignoresRecord && isHiddenError(err) { // The lookup has found no tombstone.
		stream.hiddenErr, err = err, nil
	}
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		err = ctx.Err() // The client has left.
	}
	return stream.reader.checkAfterWait(stream.id, err)
}

func isHiddenError(err error) bool {
	return errors.Is(err, videoid.ErrBlocked) || errors.Is(err, videoid.ErrRetained)
}

// loadChunk returns a chunk from the cache or from a fetch. It may be stale.
func (stream *stream) loadChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if err := stream.checkBeforeFetch(ctx); err != nil {
		return cache.Chunk{}, err
	}
	for delay := time.Duration(0); !stream.hasChunk(index); delay = fetch.FirstRetryDelay {
		stream.Close()
		if chunk, isCached := stream.reader.Cache.Get(stream.id, index); isCached {
			return chunk, nil
		}
		if err := stream.reader.checkAfterWait(stream.id, stream.joinFlight(ctx, index)); err != nil {
			stream.Close()
			if !stream.mustRetry(err) || !wait.Sleep(ctx, delay) {
				return cache.Chunk{}, err
			}
		}
	}
	// While its client takes the chunk, the stream keeps no other from fetching, unless the cache is full of pinned chunks too.
	if !stream.tryLeaveQueue() {
		if chunk, isCached := stream.reader.Cache.Get(stream.id, index); isCached {
			stream.Close()
			return chunk, nil
		}
	}
	stream.index = index
	return stream.retainChunk(index), nil
}

// mustRetry reports whether the failure of a flight does not apply to this stream. The flight may have been started by
// a read that could still be refused, or that had an earlier deadline.
func (stream *stream) mustRetry(err error) bool {
	if errors.Is(err, fetch.ErrStartTimeout) {
		return !stream.waiter.HasStarted && !stream.isPastDeadline()
	}
	hasJoinedBatch := !stream.isBatch && !stream.waiter.HasStarted && stream.waiter.Class == workclass.Batch
	return errors.Is(err, wire.ErrOverloaded) && (stream.priority != wire.PriorityNew || hasJoinedBatch)
}

// retainChunk returns a chunk of the current range, with a reference of its own.
func (stream *stream) retainChunk(index int) cache.Chunk {
	span := &stream.waiter.Span
	position := index - stream.firstChunk
	chunk := cache.NewBufferedChunk(span.Chunks[position], span.Owners[position].Retain())
	chunk.Generation = span.Generation
	return chunk
}

func (stream *stream) hasChunk(index int) bool {
	return stream.firstChunk <= index && index < stream.firstChunk+len(stream.waiter.Span.Chunks)
}

// prepareFlight makes the range that starts at index the current one, and returns the goal that fetches it.
func (stream *stream) prepareFlight(index int) fetch.Goal {
	chunkRange := wire.ChunkRange{ID: stream.id, First: index, Count: 1}
	// The first chunk of a view is a range of its own, because its client waits for it.
	extraCount := min(rangeChunks-1-index%rangeChunks, stream.lastChunk-index)
	if stream.priority != wire.PriorityNew && extraCount > 0 && stream.tryReserveExtra(int64(extraCount)*videoid.ChunkBytes) {
		chunkRange.Count += extraCount
	}
	stream.firstChunk = index
	stream.purgeCount = stream.reader.getPurgeCounter(stream.id).Load()
	stream.waiter.End = index + rangeChunks
	return stream.createGoal(chunkRange)
}

// joinFlight fetches the range that starts at index, unless another stream does.
func (stream *stream) joinFlight(ctx context.Context, index int) error {
	stream.isBatch = workclass.HasClass(ctx, workclass.Batch)
	goal := stream.prepareFlight(index)
	if err := stream.reader.flights.AwaitFlight(ctx, &goal, &stream.waiter); err != nil {
		return err
	}
	if stream.waiter.HasStarted {
		stream.route = stream.waiter.Route
	} else { // The candidates have not counted this view yet, so its next range must ask them.
		stream.route.IsStripeUnreachable = stream.waiter.Route.IsStripeUnreachable
		stream.releaseExtra()
	}
	return nil
}

func (stream *stream) createGoal(chunkRange wire.ChunkRange) fetch.Goal {
	goal := fetch.Goal{Role: fetch.RoleGateway, Route: stream.route, IsContinuation: stream.deadline.IsZero()}
	goal.Request = wire.ReadChunksRequest{
		Range: chunkRange, FollowingChunks: max(stream.lastChunk+1-chunkRange.GetEnd(), 0),
		Priority: stream.priority, CanJoinTree: stream.reader.Cache.IsEnabled(),
	}
	if !goal.IsContinuation {
		goal.Timeout = max(time.Until(stream.deadline), time.Nanosecond)
	}
	return goal
}

func (stream *stream) tryReserveExtra(sizeBytes int64) bool {
	isReserved := stream.reader.extraBudget.TryAcquire(sizeBytes)
	if isReserved {
		stream.extraBytes += sizeBytes
	}
	return isReserved
}

func (stream *stream) releaseExtra() {
	if stream.extraBytes > 0 {
		stream.reader.extraBudget.Release(stream.extraBytes)
		stream.extraBytes = 0
	}
}

// tryLeaveQueue moves the reservation of a fetched chunk to the budget that no stream waits for, if there is room.
func (stream *stream) tryLeaveQueue() bool {
	reservation := &stream.waiter.Reservation
	if reservation.GetSizeBytes() > 0 && !stream.tryReserveExtra(reservation.GetSizeBytes()) {
		return false
	}
	reservation.Release()
	return true
}

func (stream *stream) isPastDeadline() bool {
	return !stream.deadline.IsZero() && !time.Now().Before(stream.deadline)
}

// Suspend leaves what a stalled client has yet to take of the current range to the cache.
func (stream *stream) Suspend() {
	purges := stream.reader.getPurgeCounter(stream.id)
	if !stream.isBatch && stream.hasChunk(stream.index) && purges.Load() == stream.purgeCount {
		unsent := stream.waiter.Span
		unsent.Chunks = unsent.Chunks[stream.index-stream.firstChunk:]
		stream.reader.addToCache(wire.ChunkRange{ID: stream.id, First: stream.index, Count: len(unsent.Chunks)}, unsent)
		if purges.Load() != stream.purgeCount {
			stream.reader.Cache.Remove(stream.id)
		}
	}
	stream.Close()
}

// Close frees the current range.
func (stream *stream) Close() {
	stream.waiter.Release()
	stream.releaseExtra()
}
