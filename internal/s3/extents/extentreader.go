package extents

import (
	"context"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// extentReader reads a range of one extent: from the cache until the first miss, and the rest from one stream.
type extentReader struct {
	store  *Store
	ctx    context.Context
	extent model.Extent
	id     videoid.ID
	// The range [offset, end) is not loaded yet.
	offset int64
	end    int64
	// chunk is verified, and cut at the end of the range. unread is a suffix of its Data.
	chunk  cache.Chunk
	unread []byte
	// isPinned says that chunk is in the cache, and prevents the eviction of its segment.
	isPinned bool
	err      error
	// continuesView says that the Reader has returned a chunk, so its response has begun.
	continuesView bool

	stream           *client.Reader // of whole chunks
	streamGeneration cache.Generation
}

// loadFirstChunk sets unread or err.
func (e *extentReader) loadFirstChunk() {
	if e.extent.VideoID == "" {
		e.unread = e.extent.Inline[e.offset:e.end]
		e.offset = e.end
		return
	}
	e.id, e.err = videoid.Parse(e.extent.VideoID)
	if e.err == nil {
		e.loadChunk()
	}
}

// loadChunk sets unread or err.
func (e *extentReader) loadChunk() {
	e.chunk.Release()
	chunkIndex := e.offset / videoid.ChunkBytes
	e.chunk, e.err = e.fetchChunk(chunkIndex)
	if e.err != nil {
		return
	}
	start := chunkIndex * videoid.ChunkBytes
	e.chunk.Data = e.chunk.Data[:min(int64(len(e.chunk.Data)), e.end-start)]
	e.unread = e.chunk.Data[e.offset-start:]
	e.offset += int64(len(e.unread))
	e.continuesView = true
}

func (e *extentReader) fetchChunk(chunkIndex int64) (chunk cache.Chunk, err error) {
	if e.stream == nil {
		chunk, e.isPinned = e.store.cache.getChunk(e.id, int(chunkIndex))
		if e.isPinned {
			e.store.cachedBytes.Add(float64(len(chunk.Data)))
			return chunk, nil
		}
		chunkCount := (e.end-1)/videoid.ChunkBytes - chunkIndex + 1
		e.streamGeneration = e.store.cache.getGeneration()
		openRange := e.store.client.OpenRange
		if e.continuesView {
			openRange = e.store.client.ContinueRange
		}
		e.stream, err = openRange(e.ctx, e.extent.VideoID, chunkIndex*videoid.ChunkBytes, chunkCount*videoid.ChunkBytes)
		if err != nil {
			return chunk, err
		}
	}
	chunk.Data, err = e.stream.ReadChunk()
	if err == nil {
		e.store.fetchedBytes.Add(float64(len(chunk.Data)))
		e.store.cache.addChunk(e.id, int(chunkIndex), chunk.Data, e.streamGeneration)
	}
	return chunk, err
}

// unpinChunk replaces a cached chunk with a private copy of its unread bytes.
func (e *extentReader) unpinChunk() {
	if !e.isPinned {
		return
	}
	owner := e.store.buffers.Get(len(e.unread))
	copy(owner.Bytes(), e.unread)
	e.chunk.Release()
	e.unread = owner.Bytes()
	e.chunk = cache.NewBufferedChunk(e.unread, owner)
	e.isPinned = false
}

// releaseResources must be the last call, and the only one of its kind.
func (e *extentReader) releaseResources() {
	e.chunk.Release()
	if e.stream != nil {
		_ = e.stream.Close() // Close never fails.
	}
}
