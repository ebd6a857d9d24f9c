package extents

import (
	"bytes"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/clock"
)

const (
	// chunkLifetime counts from the request to the node. So the nodes see each popular video this often, which keeps
	// it in the hot tier, and the gateway stops serving a video at most this long after they do.
	chunkLifetime = 4 * time.Second
	// maxCountedKeys bounds each map of read counts.
	maxCountedKeys = 1 << 16
)

type chunkKey struct {
	videoID string
	index   int64
}

type cachedChunk struct {
	data        []byte // immutable
	requestedAt clock.Instant
}

// chunkCache holds verified chunks of popular videos. It cannot cause a stale read: an ID determines its bytes, and
// each request looks its name up in the index.
//
// It evicts nothing before chunkLifetime. Instead, the reads that a chunk needs for its admission grow as the free space
// shrinks. So the most popular chunks get the space, and a single download, of any size, allocates none.
type chunkCache struct {
	capacityBytes int64
	clock         clock.Clock

	mutex     sync.Mutex
	chunks    map[chunkKey]cachedChunk
	usedBytes int64
	// The reads by their first chunk, in the interval that began at countedSince and in the one before.
	readCounts         map[chunkKey]int64
	previousReadCounts map[chunkKey]int64
	countedSince       time.Time
}

// countRead records a read that starts in the chunk key, and returns the number of recent ones before it.
func (c *chunkCache) countRead(key chunkKey) (readCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if elapsed := time.Since(c.countedSince); elapsed >= chunkLifetime || len(c.readCounts) >= maxCountedKeys {
		c.previousReadCounts = c.readCounts
		if elapsed >= 2*chunkLifetime {
			c.previousReadCounts = nil
		}
		c.readCounts = map[chunkKey]int64{}
		c.countedSince = time.Now()
	}
	readCount = c.readCounts[key]
	c.readCounts[key] = readCount + 1
	return readCount + c.previousReadCounts[key]
}

// getChunk returns nil for a miss.
func (c *chunkCache) getChunk(key chunkKey) []byte {
	c.mutex.Lock()
	chunk, isPresent := c.chunks[key]
	c.mutex.Unlock()
	// After a pause of the process, a request can run before the timer of addChunk.
	if !isPresent || c.clock.GetElapsed(chunk.requestedAt) >= chunkLifetime {
		return nil
	}
	return chunk.data
}

// addChunk copies data if readCount admits it: 2 recent reads in an empty cache, 3 in a half-full one, and 11 at 90%.
func (c *chunkCache) addChunk(key chunkKey, data []byte, readCount int64, requestedAt clock.Instant) {
	sizeBytes := int64(len(data))
	lifetime := chunkLifetime - c.clock.GetElapsed(requestedAt)
	if lifetime <= 0 || !c.reserveChunk(key, sizeBytes, readCount) {
		return
	}
	chunk := cachedChunk{bytes.Clone(data), requestedAt}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chunks[key] = chunk
	time.AfterFunc(lifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.chunks, key)
		c.usedBytes -= sizeBytes
	})
}

// reserveChunk adds an entry without data, so that the copy needs no lock.
func (c *chunkCache) reserveChunk(key chunkKey, sizeBytes, readCount int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isPresent := c.chunks[key]
	freeBytes := c.capacityBytes - c.usedBytes - sizeBytes
	if isPresent || freeBytes <= 0 || readCount <= c.capacityBytes/freeBytes {
		return false
	}
	c.chunks[key] = cachedChunk{}
	c.usedBytes += sizeBytes
	return true
}

func (c *chunkCache) getUsedBytes() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return float64(c.usedBytes)
}
