// Package cache keeps verified chunks in memory, outside the Go heap.
//
// The policy is S3-FIFO over segments. A new chunk enters a small probation queue and is readable at
// once; it moves to the main queue only if it is read again, so a scan displaces nothing. The sizes of
// the two queues follow the misses.
// Chunks are packed into shared segments, which avoids both size classes and fragmentation.
//
// Invariants:
//   - Segments, index and ghost table together stay within the capacity, pinned segments included.
//     Only segments that were pinned when SetCapacity lowered it can exceed it.
//   - The bytes of a pinned chunk never change, and neither do pages that sendfile gave to a socket.
//   - Get takes one shared lock of one shard. The cache has no goroutine and no timer.
//   - Add holds no lock while it commits pages for its chunk and copies it, because event loops take that lock.
package cache

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// ManifestIndex is the chunk index under which a video's manifest is cached.
const ManifestIndex = -1

const (
	// entryOverheadBytes is the heap memory of an entry, doubled for the garbage collector's headroom.
	entryOverheadBytes = 512
	// minSegmentCount scales packed segments down in a small cache.
	minSegmentCount = 32
	// minPackedCount is the number of chunks that always fit in a packed segment. Larger chunks are not packed.
	minPackedCount = 4
)

// Cache is a bounded chunk cache. It is safe for concurrent use.
type Cache struct {
	shards [shardCount]shard

	limitBytes   atomic.Int64 // bounds usedBytes after Add
	usedBytes    atomic.Int64
	indexBytes   atomic.Int64 // the part of usedBytes that is entryOverheadBytes
	ghostBytes   atomic.Int64 // the part of the capacity that is reserved for the ghost tables
	sharedBytes  atomic.Int64
	expiryCursor atomic.Uint64

	resizeMutex sync.Mutex // serializes SetCapacity; ordered before mutex

	mutex     sync.Mutex // serializes every change; ordered before the shards' locks
	arena     *arena     // nil if the cache is disabled or closed
	probation queue
	main      queue
	ghosts    ghostTable // A chunk that returns skips probation.
	// probationLimitBytes is the size above which a full cache evicts from probation: see adaptProbationLimit.
	probationLimitBytes int64
	packedSegmentBytes  int64
	reserveLimitBytes   int64 // bounds usedBytes during a relocation, together with the arena's spare extents
	// isResizing suspends Add, which would otherwise evict the whole excess under mutex.
	isResizing bool
	isClosed   bool
}

// New returns a cache that commits memory as it fills, up to capacityBytes. Zero disables it.
func New(capacityBytes int64) (*Cache, error) {
	cache := &Cache{}
	cache.expiryCursor.Store(rand.Uint64N(partitionCount)) // Nodes that start together expire a video at different times.
	for shardIndex := range cache.shards {
		cache.shards[shardIndex].buckets = make([]*entry, 1)
	}
	if err := cache.SetCapacity(capacityBytes); err != nil {
		return nil, err
	}
	return cache, nil
}

// Get returns a pinned chunk, which the caller must Release. It counts as a read for eviction.
func (cache *Cache) Get(id videoid.ID, index int) (Chunk, bool) {
	key := computeKey(&id, index)
	shard := cache.getShard(key)
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	found := shard.find(key, &id, index)
	if found == nil {
		return Chunk{}, false
	}
	if found.hitCount.Load() < maxHitCount {
		found.hitCount.Add(1)
	}
	found.segment.referenceCount.Add(1)
	return Chunk{Data: found.data, Generation: found.generation, segment: found.segment}, true
}

// Contains reports whether the chunk is cached, without counting as a read.
func (cache *Cache) Contains(id videoid.ID, index int) bool {
	_, isCached := cache.GetGeneration(id, index)
	return isCached
}

// GetGeneration is Contains, and also returns the chunk's generation.
func (cache *Cache) GetGeneration(id videoid.ID, index int) (generation Generation, isCached bool) {
	key := computeKey(&id, index)
	shard := cache.getShard(key)
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	if found := shard.find(key, &id, index); found != nil {
		return found.generation, true
	}
	return StaleGeneration, false
}

// Add copies a verified chunk into the cache. It does nothing if the chunk is empty, or cannot fit beside the pinned
// chunks. A chunk that is present gets the higher of the two generations. It takes effect at its end, so a concurrent
// Remove may miss the chunk.
func (cache *Cache) Add(id videoid.ID, index int, data []byte, generation Generation) {
	if len(data) == 0 || len(data) > extentBytes || roundUpToPage(int64(len(data)))+entryOverheadBytes > cache.limitBytes.Load() {
		return
	}
	added := &entry{id: id, index: int32(index), generation: generation}
	destination, isReserved := cache.beginAdd(added, len(data))
	if isReserved {
		destination.writeData(data)
		cache.finishAdd(added, destination)
	}
}

// beginAdd allocates the memory of added, unless it is present or cannot fit. Until finishAdd the allocation counts
// as a pin and as a live entry, so neither an eviction nor a removal retires its segment.
func (cache *Cache) beginAdd(added *entry, sizeBytes int) (destination allocation, isReserved bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.isClosed || cache.isResizing || cache.raiseChunkGeneration(&added.id, int(added.index), added.generation) {
		return allocation{}, false
	}
	cache.adaptProbationLimit(added.getKey(), int64(sizeBytes))
	target := &cache.probation
	if cache.ghosts.contains(added.getKey()) {
		target = &cache.main
	}
	reserved := cache.reserveSegment(target, sizeBytes)
	if reserved == nil {
		return allocation{}, false
	}
	reserved.referenceCount.Add(1)
	reserved.liveCount++
	cache.chargeEntryOverhead()
	return reserved.allocateBytes(sizeBytes), true
}

// finishAdd makes added readable, unless a concurrent Add of the same chunk, SetCapacity or Close came first.
func (cache *Cache) finishAdd(added *entry, destination allocation) {
	reserved := destination.segment
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	reserved.referenceCount.Add(-1)
	reserved.liveCount--
	cache.releaseEntryOverhead(1)
	isObsolete := reserved.extent.arena != cache.arena || cache.raiseChunkGeneration(&added.id, int(added.index), added.generation)
	if !isObsolete {
		cache.linkEntry(added, destination)
	} else if reserved.liveCount == 0 {
		cache.retireSegment(reserved)
	}
}

// RaiseGeneration gives the manifest and every chunk of a video at least generation.
func (cache *Cache) RaiseGeneration(id videoid.ID, generation Generation) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for index, chunkCount := ManifestIndex, id.GetChunkCount(); index < chunkCount; index++ {
		cache.raiseChunkGeneration(&id, index, generation)
	}
}

// raiseChunkGeneration needs Cache.mutex.
func (cache *Cache) raiseChunkGeneration(id *videoid.ID, index int, generation Generation) (isCached bool) {
	key := computeKey(id, index)
	shard := cache.getShard(key)
	found := shard.find(key, id, index)
	if found != nil && found.generation < generation {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		found.generation = generation
	}
	return found != nil
}

// RecordMiss remembers a chunk that was fetched, as if sizeBytes had been added and evicted. It reports
// whether the chunk was remembered already, and so is worth its Add.
func (cache *Cache) RecordMiss(id videoid.ID, index, sizeBytes int) (isRepeated bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	key := computeKey(&id, index)
	if isRepeated = cache.ghosts.contains(key); !isRepeated {
		cache.ghosts.add(key, sizeBytes)
	}
	return isRepeated
}

func (cache *Cache) canPack(sizeBytes int) bool {
	return int64(sizeBytes) <= cache.packedSegmentBytes/minPackedCount
}

// reserveSegment returns a segment of target with sizeBytes free, or nil.
func (cache *Cache) reserveSegment(target *queue, sizeBytes int) *segment {
	isPacked := cache.canPack(sizeBytes)
	getNeededBytes := func() int64 {
		switch {
		case !isPacked:
			return entryOverheadBytes + roundUpToPage(int64(sizeBytes))
		case target.canAppend(sizeBytes):
			return entryOverheadBytes
		default:
			return entryOverheadBytes + cache.packedSegmentBytes
		}
	}
	if !cache.evictUntil(getNeededBytes) {
		return nil
	}
	if isPacked {
		return cache.openSegment(target, sizeBytes)
	}
	created := cache.allocateSegment(roundUpToPage(int64(sizeBytes)), false)
	target.push(created)
	return created
}

// Remove drops the manifest and every chunk of a video. Pinned chunks stay valid until their Release.
func (cache *Cache) Remove(id videoid.ID) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for index, chunkCount := ManifestIndex, id.GetChunkCount(); index < chunkCount; index++ {
		key := computeKey(&id, index)
		if found := cache.getShard(key).find(key, &id, index); found != nil {
			cache.removeEntry(found)
		}
	}
}

// Clear drops every chunk.
func (cache *Cache) Clear() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.removeAll()
	if cache.arena != nil {
		cache.arena.limitSpares(0)
	}
}

// Close drops every chunk. The memory is unmapped once the last pinned chunk is released.
func (cache *Cache) Close() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.removeAll()
	cache.isClosed = true
	cache.replaceArena(nil)
}

// GetUsedBytes returns the memory of the cached and the pinned chunks, with their overhead.
func (cache *Cache) GetUsedBytes() int64 { return cache.usedBytes.Load() }

// EstimateHeapBytes returns about the live Go heap of the index and the ghost tables. The capacity includes it.
func (cache *Cache) EstimateHeapBytes() int64 {
	heapBytes := (cache.indexBytes.Load() + cache.ghostBytes.Load()) / 2 // The other half is for garbage.
	for shardIndex := range cache.shards {
		heapBytes += cache.shards[shardIndex].getBucketBytes()
	}
	return heapBytes
}

func (cache *Cache) removeAll() {
	for shardIndex := range cache.shards {
		for _, removed := range cache.shards[shardIndex].listEntries() {
			cache.removeEntry(removed)
		}
	}
}

func (cache *Cache) getShard(key uint64) *shard { return &cache.shards[key%shardCount] }
