package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxReadAheadDelay is how long read-ahead waits for the first chunk, with which it would compete for
// the same disks, connections and cores. It is more than a local fetch takes, and less than a round trip
// between regions.
const maxReadAheadDelay = 25 * time.Millisecond

var errStartTimeout = fmt.Errorf("the first chunk did not arrive within startTimeout=%v: the node is overloaded, or the holders are slow", startTimeout)

// stream reads a range of one video for one request. A run is the part of it between two suspensions.
type stream struct {
	reader    *Reader
	id        videoid.ID
	lastChunk int
	priority  wire.Priority

	runStart     int // The first chunk of the run; -1 before it.
	runStartedAt time.Time
	nextChunk    int                  // The first chunk that window does not cover and that was not seen cached.
	window       []*chunkfetch.Flight // Ascending. The stream holds a reference to each.
}

// OpenStream returns a stream that fetches nothing beyond lastChunk. isStarted says that the client
// already has a part of its response.
func (reader *Reader) OpenStream(id videoid.ID, lastChunk int, isStarted bool) cache.Stream {
	opened := &stream{reader: reader, id: id, lastChunk: lastChunk, runStart: -1}
	if isStarted {
		opened.priority = wire.PriorityStarted
	}
	return opened
}

// ReadChunk returns one verified chunk. The first one is the stream's admission: it may be refused, and
// it has a deadline. Later ones take as long as their sources make progress.
func (stream *stream) ReadChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if stream.priority == wire.PriorityNew {
		startCtx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		chunk, err := stream.tryChunk(startCtx, index)
		if err == nil {
			stream.priority = wire.PriorityStarted
			stream.extendWindow(index, minLookaheadChunks) // The rest arrives while the client takes this chunk.
		} else if startCtx.Err() != nil {
			err = cmp.Or(ctx.Err(), errStartTimeout)
		}
		return chunk, err
	}
	for delay := time.Duration(0); ; delay = firstRetryDelay {
		chunk, err := stream.tryChunk(ctx, index)
		// The flight that was shed had been started for a read that was new at the time.
		if !errors.Is(err, wire.ErrOverloaded) || !wait.Sleep(ctx, delay) {
			return chunk, err
		}
		stream.Suspend()
	}
}

func (stream *stream) tryChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if err := stream.reader.CheckServable(stream.id); err != nil {
		return cache.Chunk{}, err
	}
	for len(stream.window) > 0 && stream.window[0].Range.GetEnd() <= index {
		stream.leaveOldest()
	}
	if stream.runStart < 0 {
		stream.runStart, stream.runStartedAt, stream.nextChunk = index, time.Now(), index
		stream.extendWindow(index, 1)
	}
	if index < stream.lastChunk && (index > stream.runStart || !stream.waitForFirstChunk(ctx)) {
		stream.extendWindow(index, computeLookahead(index-stream.runStart, time.Since(stream.runStartedAt)))
	}
	if len(stream.window) == 0 || stream.window[0].Range.First > index {
		if chunk, isCached := stream.reader.Cache.Get(stream.id, index); isCached {
			return chunk, nil
		}
		if err := stream.fetchOnDemand(ctx, index); err != nil {
			return cache.Chunk{}, err
		}
	}
	span, err := stream.window[0].Wait(ctx)
	if err != nil {
		return cache.Chunk{}, err
	}
	return cache.Chunk{Data: span.Chunks[index-stream.window[0].Range.First]}, nil
}

// waitForFirstChunk reports whether the fetch of the run's first chunk ended within maxReadAheadDelay.
func (stream *stream) waitForFirstChunk(ctx context.Context) bool {
	if len(stream.window) == 0 {
		return false // The chunk is cached, or must be fetched on demand.
	}
	select {
	case <-stream.window[0].GetDone():
		return true
	case <-ctx.Done():
		return true
	case <-time.After(maxReadAheadDelay):
		return false
	}
}

// extendWindow starts fetches for lookahead chunks from index, as far as the read-ahead budget allows.
func (stream *stream) extendWindow(index, lookahead int) {
	reader := stream.reader
	stream.nextChunk = max(stream.nextChunk, index)
	for stream.nextChunk <= min(stream.lastChunk, index+lookahead-1) {
		if reader.Cache.Contains(stream.id, stream.nextChunk) {
			stream.nextChunk++
			continue
		}
		// Streams that share a flight share its memory, so only the one that starts it reserves bytes.
		joined := reader.flights.Find(stream.id, stream.nextChunk)
		if joined == nil {
			end := min(getRangeEnd(stream.nextChunk, stream.runStart), stream.lastChunk+1)
			chunkRange := wire.ChunkRange{ID: stream.id, First: stream.nextChunk, Count: end - stream.nextChunk}
			sizeBytes := chunkRange.GetSizeBytes()
			if !reader.readAhead.TryAcquire(sizeBytes) {
				return
			}
			joined = reader.startFlight(chunkRange, stream.priority, func() { reader.readAhead.Release(sizeBytes) })
		}
		stream.window = append(stream.window, joined)
		stream.nextChunk = joined.Range.GetEnd()
	}
}

// fetchOnDemand puts a flight for one chunk at the front of the window, once the process has memory for it.
func (stream *stream) fetchOnDemand(ctx context.Context, index int) error {
	reader := stream.reader
	joined := reader.flights.Find(stream.id, index)
	if joined == nil {
		chunkRange := wire.ChunkRange{ID: stream.id, First: index, Count: 1}
		sizeBytes := chunkRange.GetSizeBytes()
		if err := reader.demand.Acquire(ctx, sizeBytes); err != nil {
			return err
		}
		joined = reader.startFlight(chunkRange, stream.priority, func() { reader.demand.Release(sizeBytes) })
	}
	stream.window = slices.Insert(stream.window, 0, joined)
	return nil
}

func (stream *stream) leaveOldest() {
	stream.window[0].Leave()
	stream.window[0] = nil
	stream.window = stream.window[1:]
}

// Suspend frees the read-ahead of a stalled client.
func (stream *stream) Suspend() {
	for len(stream.window) > 0 {
		stream.leaveOldest()
	}
	stream.runStart = -1
}

// Close frees the read-ahead, and cancels the fetches that no other stream waits for.
func (stream *stream) Close() { stream.Suspend() }
