package extents

import (
	"context"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/s3/index"
)

// extentReader reads a range of one extent: from the cache until the first miss, and the rest from one stream.
type extentReader struct {
	store  *Store
	ctx    context.Context
	extent index.Extent
	// The range [offset, end) is not loaded yet.
	offset int64
	end    int64
	// unread is verified, and valid until the next call of loadChunk or closeStream.
	unread []byte
	err    error

	recentReadCount int64
	stream          *client.Reader // of whole chunks
	requestedAt     clock.Instant  // of stream
}

func (e *extentReader) getChunkKey() chunkKey {
	return chunkKey{e.extent.VideoID, e.offset / videoid.ChunkBytes}
}

// loadFirstChunk sets unread or err.
func (e *extentReader) loadFirstChunk() {
	if e.extent.VideoID == "" {
		e.unread = e.extent.Inline[e.offset:e.end]
		e.offset = e.end
		return
	}
	e.recentReadCount = e.store.cache.countRead(e.getChunkKey())
	e.loadChunk()
}

// loadChunk sets unread or err.
func (e *extentReader) loadChunk() {
	key := e.getChunkKey()
	var chunk []byte
	chunk, e.err = e.fetchChunk(key)
	if e.err != nil {
		return
	}
	start := key.index * videoid.ChunkBytes
	e.unread = chunk[e.offset-start : min(int64(len(chunk)), e.end-start)]
	e.offset += int64(len(e.unread))
}

func (e *extentReader) fetchChunk(key chunkKey) (chunk []byte, err error) {
	if e.stream == nil {
		if chunk := e.store.cache.getChunk(key); chunk != nil {
			e.store.cachedBytes.Add(float64(len(chunk)))
			return chunk, nil
		}
		chunkCount := (e.end-1)/videoid.ChunkBytes - key.index + 1
		e.requestedAt = e.store.cache.clock.GetInstant()
		e.stream, err = e.store.client.OpenRange(
			e.ctx, key.videoID, key.index*videoid.ChunkBytes, chunkCount*videoid.ChunkBytes)
		if err != nil {
			return nil, err
		}
	}
	chunk, err = e.stream.ReadChunk()
	if err == nil {
		e.store.fetchedBytes.Add(float64(len(chunk)))
		e.store.cache.addChunk(key, chunk, e.recentReadCount, e.requestedAt)
	}
	return chunk, err
}

func (e *extentReader) closeStream() {
	if e.stream != nil {
		_ = e.stream.Close() // Close never fails.
	}
}
