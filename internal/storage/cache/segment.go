package cache

import (
	"container/list"
	"sync/atomic"
)

// segment is the unit of allocation, pinning and eviction: packed chunks or, if a chunk is too
// large for the segments of a small cache, that one chunk.
// Written bytes never change until the segment is freed. Cache.mutex guards the non-atomic fields.
type segment struct {
	referenceCount atomic.Int32 // pins, plus one until the segment is retired
	sendCount      atomic.Int32 // calls of ShareFile, counted until isShared
	socketCount    atomic.Int32 // its PageReservations
	isPacked       bool
	cache          *Cache
	extent         extent

	writtenBytes int
	entries      []*entry // includes removed entries
	liveCount    int
	queue        *queue
	element      *list.Element
}

// queue is a FIFO queue of segments.
type queue struct {
	segments  list.List
	sizeBytes int64
	open      *segment // the member to which chunks are appended, if any
	// victims are the latest chunks that the queue has evicted. A slightly larger queue would still have them.
	victims ghostTable
}

func (queue *queue) push(segment *segment) {
	segment.queue, segment.element = queue, queue.segments.PushBack(segment)
	queue.sizeBytes += int64(len(segment.extent.data))
}

func (queue *queue) remove(segment *segment) {
	queue.segments.Remove(segment.element)
	queue.sizeBytes -= int64(len(segment.extent.data))
	segment.queue, segment.element = nil, nil
	if queue.open == segment {
		queue.open = nil
	}
}

func (queue *queue) getOldest() *segment { return queue.segments.Front().Value.(*segment) }

func (queue *queue) canAppend(sizeBytes int) bool {
	return queue.open != nil && queue.open.writtenBytes+sizeBytes <= len(queue.open.extent.data)
}

// isShared reports whether a socket may reference the segment's pages.
func (segment *segment) isShared() bool { return segment.sendCount.Load() > copiedSendCount }

// allocation is the part of a segment that belongs to one chunk.
type allocation struct {
	segment *segment
	data    []byte
	// mustCommit is true for the first allocation in an extent without pages.
	mustCommit bool
}

func (segment *segment) allocateBytes(sizeBytes int) allocation {
	start, end := segment.writtenBytes, segment.writtenBytes+sizeBytes
	allocated := allocation{segment, segment.extent.data[start:end:end], !segment.extent.isCommitted}
	segment.writtenBytes = end
	segment.extent.isCommitted = true
	return allocated
}

// writeData needs either Cache.mutex or a pin of the segment.
func (allocated allocation) writeData(data []byte) {
	if allocated.mustCommit {
		allocated.segment.extent.commitPages()
	}
	copy(allocated.data, data)
}

// release drops a reference. The caller does not hold Cache.mutex.
func (segment *segment) release() {
	switch referenceCount := segment.referenceCount.Add(-1); {
	case referenceCount == 0:
		segment.cache.mutex.Lock()
		defer segment.cache.mutex.Unlock()
		segment.cache.freeSegment(segment)
	case referenceCount < 0:
		panic("cache: chunk was released twice")
	}
}

func (cache *Cache) allocateSegment(sizeBytes int64, isPacked bool) *segment {
	created := &segment{cache: cache, extent: cache.arena.allocate(sizeBytes), isPacked: isPacked}
	created.referenceCount.Store(1)
	cache.usedBytes.Add(sizeBytes)
	return created
}

// openSegment returns a packed segment of target with sizeBytes free.
func (cache *Cache) openSegment(target *queue, sizeBytes int) *segment {
	if !target.canAppend(sizeBytes) {
		target.open = cache.allocateSegment(cache.packedSegmentBytes, true)
		target.push(target.open)
	}
	return target.open
}

// retireSegment gives up a segment that has no live entry. The last pin frees it.
func (cache *Cache) retireSegment(retired *segment) {
	if retired.queue != nil {
		retired.queue.remove(retired)
	}
	cache.takeEntries(retired)
	if retired.referenceCount.Add(-1) == 0 {
		cache.freeSegment(retired)
	}
}

// takeEntries empties the entry list of source and releases its overhead.
func (cache *Cache) takeEntries(source *segment) []*entry {
	entries := source.entries
	source.entries = nil
	cache.releaseEntryOverhead(len(entries))
	return entries
}

func (cache *Cache) freeSegment(freed *segment) {
	sizeBytes := int64(len(freed.extent.data))
	freed.extent.arena.free(freed.extent, !freed.isShared() && sizeBytes <= cache.packedSegmentBytes)
	cache.usedBytes.Add(-sizeBytes)
}

func (cache *Cache) chargeEntryOverhead() {
	usedBytes := cache.usedBytes.Add(entryOverheadBytes)
	cache.indexBytes.Add(entryOverheadBytes)
	cache.arena.limitSpares(cache.reserveLimitBytes - usedBytes)
}

func (cache *Cache) releaseEntryOverhead(entryCount int) {
	cache.usedBytes.Add(-int64(entryCount) * entryOverheadBytes)
	cache.indexBytes.Add(-int64(entryCount) * entryOverheadBytes)
}

// linkEntry makes destination, which has been written, the contents of linked.
func (cache *Cache) linkEntry(linked *entry, destination allocation) {
	destination.segment.entries = append(destination.segment.entries, linked)
	destination.segment.liveCount++
	cache.chargeEntryOverhead()
	shard := cache.getShard(linked.getKey())
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if linked.segment == nil {
		shard.insert(linked)
	}
	linked.segment, linked.data = destination.segment, destination.data
}

// unlinkEntry removes an entry from the index, so that no further Get pins its segment through it.
func (cache *Cache) unlinkEntry(unlinked *entry) {
	unlinked.segment.liveCount--
	shard := cache.getShard(unlinked.getKey())
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	unlinked.segment, unlinked.data = nil, nil
	shard.remove(unlinked)
}

// removeEntry unlinks an entry, and retires its segment if that leaves it empty.
func (cache *Cache) removeEntry(removed *entry) {
	source := removed.segment
	cache.unlinkEntry(removed)
	if source.liveCount == 0 {
		cache.retireSegment(source)
	}
}
