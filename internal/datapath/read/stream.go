package read

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// rangeChunks is what a stream fetches at once: 1 MiB, which stays in the processor's cache from the socket
// to the client. Ranges end on its multiples, so whole reads, a CDN's slices and fan-out trees share them.
const rangeChunks = 4

var errStartTimeout = fmt.Errorf("the first chunk did not arrive within startTimeout=%v, so its holders are slow, or %w",
	startTimeout, wire.ErrOverloaded)

// stream reads a part of one video for one request, on that request's goroutine. It does not read ahead:
// a replica is a local round trip away, and the resolver reads ahead between regions.
type stream struct {
	reader    *Reader
	id        videoid.ID
	lastChunk int
	priority  wire.Priority
	deadline  time.Time // Zero once the client has a part of its response.

	route        chunkfetch.Route
	routedAt     time.Time
	lateResolver clustermap.NodeIndex // The last one that lost against a hedge, or clustermap.NoNode.

	flight      *chunkfetch.Flight // The current range, or nil.
	index       int                // The chunk of flight that was read last.
	reservation reservation        // The memory of flight, if the stream leads it.
}

// OpenStream returns a stream that fetches nothing beyond lastChunk. isStarted says that the client
// already has a part of its response.
func (reader *Reader) OpenStream(id videoid.ID, lastChunk int, isStarted bool) cache.Stream {
	return reader.newStream(id, lastChunk, isStarted)
}

func (reader *Reader) newStream(id videoid.ID, lastChunk int, isStarted bool) *stream {
	opened := &stream{reader: reader, id: id, lastChunk: lastChunk, priority: wire.PriorityStarted, lateResolver: clustermap.NoNode}
	if !isStarted {
		opened.deadline = time.Now().Add(startTimeout)
	}
	return opened
}

// classifyRequest returns the priority of a request that has sent nothing. Only one that starts a view
// may be refused: from the first chunk, or from a seek to the end. Any other may be a later slice of a
// view that a proxy has begun to send, so its refusal would truncate that view.
func classifyRequest(firstChunk, lastChunk, chunkCount int) wire.Priority {
	if firstChunk == 0 || lastChunk == chunkCount-1 && lastChunk-firstChunk >= wire.MaxRangeChunks {
		return wire.PriorityNew
	}
	return wire.PriorityStarted
}

// ReadChunk returns one verified chunk. The first one is the stream's admission.
func (stream *stream) ReadChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if stream.deadline.IsZero() {
		return stream.getChunk(ctx, index)
	}
	stream.priority = classifyRequest(index, stream.lastChunk, stream.id.GetChunkCount())
	chunk, err := stream.getChunk(ctx, index)
	// Start shards supply the first chunk even if the others are out of reach.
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

// awaitEvidence returns nil once the client may get data of generation, which usually is at once.
//
// A new read keeps its deadline. A later slice of a view may have waited for a full link until now, so it gets another
// startTimeout. A response that has begun can only be truncated, so it waits as long as it would for a resolver.
func (stream *stream) awaitEvidence(ctx context.Context, generation cache.Generation) error {
	if !stream.reader.Freshness.NeedsEvidence(generation) {
		return nil
	}
	deadline := stream.deadline
	if deadline.IsZero() {
		deadline = time.Now().Add(resolverTimeout)
	} else if stream.priority != wire.PriorityNew {
		deadline = time.Now().Add(startTimeout)
	}
	lookupCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := stream.reader.AwaitEvidence(lookupCtx, stream.id, generation)
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		err = ctx.Err() // The client has left.
	}
	return stream.reader.checkAfterWait(stream.id, err)
}

// loadChunk returns a chunk from the cache or from a fetch. It may be stale.
func (stream *stream) loadChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if err := stream.reader.CheckServable(stream.id); err != nil {
		return cache.Chunk{}, err
	}
	for delay := time.Duration(0); stream.flight == nil || !stream.flight.HasChunk(index); delay = firstRetryDelay {
		stream.Close()
		if chunk, isCached := stream.reader.Cache.Get(stream.id, index); isCached {
			return chunk, nil
		}
		if err := stream.reader.checkAfterWait(stream.id, stream.joinFlight(ctx, index)); err != nil {
			stream.Close()
			// The flight may have been led by a read that could still be refused.
			mustRetry := errors.Is(err, chunkfetch.ErrAbandoned) ||
				errors.Is(err, wire.ErrOverloaded) && stream.priority != wire.PriorityNew
			if mustRetry && stream.isPastDeadline() && (stream.priority == wire.PriorityNew || errors.Is(err, errStartTimeout)) {
				return cache.Chunk{}, errStartTimeout
			}
			if !mustRetry || !wait.Sleep(ctx, delay) {
				return cache.Chunk{}, err
			}
		}
	}
	// While its client takes the chunk, the stream keeps no other from fetching, unless the cache is full of pinned chunks too.
	if !stream.reservation.tryLeaveQueue(&stream.reader.budget) {
		if chunk, isCached := stream.reader.Cache.Get(stream.id, index); isCached {
			stream.Close()
			return chunk, nil
		}
	}
	stream.index = index
	chunk := cache.NewBufferedChunk(stream.flight.GetChunk(index))
	chunk.Generation = stream.flight.Span.Generation
	return chunk, nil
}

// joinFlight makes the range that starts at index the current one, and fetches it unless another stream does.
func (stream *stream) joinFlight(ctx context.Context, index int) error {
	reader, chunkRange := stream.reader, wire.ChunkRange{ID: stream.id, First: index, Count: 1}
	// The first chunk of a view is a range of its own, because its client waits for it.
	extraCount := min(rangeChunks-1-index%rangeChunks, stream.lastChunk-index)
	if stream.priority != wire.PriorityNew && stream.reservation.tryExtraChunks(&reader.budget, extraCount) {
		chunkRange.Count += extraCount
	}
	flight, isLeader := reader.flights.Join(chunkRange)
	stream.flight = flight
	if !isLeader {
		stream.reservation.release(&reader.budget)
		return stream.waitForLeader(ctx)
	}
	return flight.RunFetch(func() (chunkfetch.Answer, bool) {
		answer := stream.fetchRange(ctx, flight.Range)
		if answer.Err == nil && stream.isWorthCaching(flight.Range) {
			reader.addToCache(flight.Range, answer.Span)
		}
		answer.Route = stream.route
		return answer, ctx.Err() != nil || stream.isPastDeadline()
	})
}

func (stream *stream) waitForLeader(ctx context.Context) error {
	ctx, cancel := stream.applyDeadline(ctx, stream.priority == wire.PriorityNew)
	defer cancel()
	if err := stream.flight.WaitUnlessCold(ctx); err != nil {
		return err
	}
	stream.route.IsStripeUnreachable = stream.flight.Route.IsStripeUnreachable
	return nil
}

func (stream *stream) isPastDeadline() bool {
	return !stream.deadline.IsZero() && !time.Now().Before(stream.deadline)
}

// applyDeadline returns ctx itself unless isEnforced, and the client has nothing yet.
func (stream *stream) applyDeadline(ctx context.Context, isEnforced bool) (context.Context, context.CancelFunc) {
	if !isEnforced || stream.deadline.IsZero() {
		return ctx, func() {}
	}
	return context.WithDeadlineCause(ctx, stream.deadline, errStartTimeout)
}

// isWorthCaching admits a rebuilt range on its second read, by this gateway or recently by any of its region.
// Most cold videos are read once.
func (stream *stream) isWorthCaching(chunkRange wire.ChunkRange) bool {
	return !stream.route.IsCommitted || chunkRange.First < stream.route.RepeatedEnd ||
		stream.reader.Cache.RecordMiss(stream.id, chunkRange.First, int(chunkRange.GetSizeBytes()))
}

// Suspend leaves what a stalled client has yet to take of the current range to the cache.
func (stream *stream) Suspend() {
	if stream.flight != nil {
		unsent, span := stream.flight.GetTail(stream.index)
		stream.reader.addToCache(unsent, span)
	}
	stream.Close()
}

// Close frees the current range.
func (stream *stream) Close() {
	if stream.flight != nil {
		stream.flight.Leave()
		stream.flight = nil
	}
	stream.reservation.release(&stream.reader.budget)
}
