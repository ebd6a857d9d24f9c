package read

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// minLookaheadChunks is how far a stream fetches ahead of its first chunk, rounded up to a span.
	minLookaheadChunks = 5
	// maxReadAheadDelay is how long read-ahead waits for the first chunk, with which it would compete for
	// the same disks, connections and cores. It is more than a local fetch takes, and less than a rebuild.
	maxReadAheadDelay = 25 * time.Millisecond
	// maxLookaheadChunks is how far a stream fetches ahead: 12 MiB per cross-region round trip.
	maxLookaheadChunks = 3 * wire.MaxRangeChunks
	// maxUnreservedBytes is the largest chunk that needs no budget: it costs about as much as its connection.
	maxUnreservedBytes = 64 << 10
)

// stream reads a range of one video for one request. Its lookahead grows with the chunks that the
// client has taken, so an abandoned view wastes little.
type stream struct {
	reader    *Reader
	id        videoid.ID
	lastChunk int
	runStart  int       // The first chunk read since the stream opened or was suspended; -1 before it.
	nextChunk int       // The first chunk that the window does not cover and that was not seen cached.
	window    []*flight // Ascending. The stream holds a reference to the reservation of each.
}

// OpenStream returns a stream that fetches nothing beyond lastChunk.
func (reader *Reader) OpenStream(id videoid.ID, _, lastChunk int) cache.Stream {
	return &stream{reader: reader, id: id, lastChunk: lastChunk, runStart: -1}
}

// ReadChunk returns one verified chunk.
func (stream *stream) ReadChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if stream.reader.IsDeleted(stream.id) {
		return cache.Chunk{}, videoid.ErrDeleted
	}
	if stream.runStart < 0 {
		stream.runStart, stream.nextChunk = index, index
	}
	for len(stream.window) > 0 && stream.window[0].chunkRange.GetEnd() <= index {
		stream.dropOldest()
	}
	if index < stream.lastChunk && (index > stream.runStart || !stream.waitForFirstChunk(ctx)) {
		stream.extendWindow(index, min(minLookaheadChunks+2*(index-stream.runStart), maxLookaheadChunks))
	}
	if len(stream.window) > 0 && stream.window[0].chunkRange.First <= index {
		return stream.readWindow(ctx, index)
	}
	if chunk, isCached := stream.reader.Cache.Get(stream.id, index); isCached {
		return chunk, nil
	}
	chunkRange := wire.ChunkRange{ID: stream.id, First: index, Count: 1}
	if chunkRange.GetSizeBytes() > maxUnreservedBytes {
		return stream.readOnDemand(ctx, chunkRange)
	}
	span, err := stream.reader.fetches.collectRange(ctx, chunkRange, stream.reader.runFetch)
	if err != nil {
		return cache.Chunk{}, err
	}
	return cache.Chunk{Data: span.Chunks[0]}, nil
}

// waitForFirstChunk fetches the first chunk of a run, and reports whether that ended within maxReadAheadDelay.
func (stream *stream) waitForFirstChunk(ctx context.Context) bool {
	if stream.extendWindow(stream.runStart, 1); len(stream.window) == 0 {
		return false // The chunk is cached, or must be read on demand.
	}
	select {
	case <-stream.window[0].done:
		return true
	case <-ctx.Done():
		return true
	case <-time.After(maxReadAheadDelay):
		return false
	}
}

// readWindow returns a chunk that the first flight of the window covers.
func (stream *stream) readWindow(ctx context.Context, index int) (cache.Chunk, error) {
	current := stream.window[0]
	if err := current.wait(ctx); err != nil {
		return cache.Chunk{}, err
	}
	return cache.Chunk{Data: current.span.Chunks[index-current.chunkRange.First]}, nil
}

// readOnDemand fetches one chunk that precedes the window, once the process has the memory for it.
func (stream *stream) readOnDemand(ctx context.Context, chunkRange wire.ChunkRange) (cache.Chunk, error) {
	reader := stream.reader
	joined := reader.joinFetch(chunkRange)
	if joined == nil {
		if !reader.demand.TryAcquire(chunkRange.GetSizeBytes()) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, fetchTimeout) // The wait and the fetch share one timeout.
			defer cancel()
			if reader.demand.Acquire(ctx, chunkRange.GetSizeBytes()) != nil {
				return cache.Chunk{}, wire.ErrOverloaded
			}
			if chunk, isCached := reader.Cache.Get(stream.id, chunkRange.First); isCached {
				reader.demand.Release(chunkRange.GetSizeBytes())
				return chunk, nil
			}
		}
		joined = reader.startFetch(chunkRange, reader.demand)
	}
	stream.window = slices.Insert(stream.window, 0, joined)
	chunk, err := stream.readWindow(ctx, chunkRange.First)
	if err != nil && ctx.Err() != nil {
		err = wire.ErrOverloaded
	}
	return chunk, err
}

// extendWindow starts fetches for lookahead chunks from index, as far as the process-wide budget allows.
// Spans end on fixed boundaries, so that the gateways of a viral video ask for the same ranges.
func (stream *stream) extendWindow(index, lookahead int) {
	reader := stream.reader
	stream.nextChunk = max(stream.nextChunk, index)
	for stream.nextChunk <= min(stream.lastChunk, index+lookahead-1) {
		if reader.Cache.Contains(stream.id, stream.nextChunk) {
			stream.nextChunk++
			continue
		}
		spanEnd := min(getSpanEnd(stream.nextChunk, stream.runStart), stream.lastChunk+1)
		chunkRange := wire.ChunkRange{ID: stream.id, First: stream.nextChunk, Count: spanEnd - stream.nextChunk}
		// Streams that share a fetch share its memory, so only the one that starts it reserves bytes.
		joined := reader.joinFetch(chunkRange)
		if joined == nil {
			if !reader.readAhead.TryAcquire(chunkRange.GetSizeBytes()) {
				return
			}
			joined = reader.startFetch(chunkRange, reader.readAhead)
		}
		stream.window = append(stream.window, joined)
		stream.nextChunk = joined.chunkRange.GetEnd()
	}
}

// getSpanEnd keeps the first chunk of a run in a span of its own, because the client waits for it.
func getSpanEnd(index, runStart int) int {
	if index == runStart {
		return index + 1
	}
	return (index/wire.MaxRangeChunks + 1) * wire.MaxRangeChunks
}

func (stream *stream) dropOldest() {
	stream.window[0].reservation.dropReference()
	stream.window[0] = nil
	stream.window = stream.window[1:]
}

// Suspend frees the read-ahead of a stalled client.
func (stream *stream) Suspend() {
	for len(stream.window) > 0 {
		stream.dropOldest()
	}
	stream.runStart = -1
}

// Close frees the read-ahead. Fetches in progress finish into the cache.
func (stream *stream) Close() { stream.Suspend() }
