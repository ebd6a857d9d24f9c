package extents

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	// chunkLifetime counts from the request to the node. So the nodes see each popular video this often, which keeps
	// it in the hot tier, and the gateway stops serving a video at most this long after they do.
	chunkLifetime      = 4 * time.Second
	generationDuration = 100 * time.Millisecond
)

// chunkCache holds verified chunks of popular videos. It cannot cause a stale read: an ID determines its bytes, and
// each request looks its name up in the index. A chunk's generation is the time of the last request for it to a node.
type chunkCache struct {
	chunks    *cache.Cache
	clock     clock.Clock
	createdAt clock.Instant
}

func newChunkCache(capacityBytes int64) (c chunkCache, err error) {
	c.createdAt = c.clock.GetInstant()
	c.chunks, err = cache.New(capacityBytes)
	return c, err
}

func (c *chunkCache) getGeneration() cache.Generation {
	return cache.Generation(c.clock.GetElapsed(c.createdAt) / generationDuration)
}

// getChunk returns a chunk that the caller must release.
func (c *chunkCache) getChunk(id videoid.ID, index int) (chunk cache.Chunk, isFresh bool) {
	chunk, isPresent := c.chunks.Get(id, index)
	if isPresent && c.getGeneration()-chunk.Generation < cache.Generation(chunkLifetime/generationDuration) {
		return chunk, true
	}
	chunk.Release()
	return cache.Chunk{}, false
}

// addChunk renews a chunk that is present, and copies another at its second miss. So a single download, of any size,
// takes no memory.
func (c *chunkCache) addChunk(id videoid.ID, index int, data []byte, generation cache.Generation) {
	if c.chunks.Contains(id, index) || c.chunks.RecordMiss(id, index, len(data)) {
		c.chunks.Add(id, index, data, generation)
	}
}
