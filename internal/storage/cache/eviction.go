package cache

const (
	// The probation queue of a full cache has between these shares of the capacity.
	minProbationPercent = 5
	maxProbationPercent = 60
	// victimWindowDivisor is the capacity divided by the bytes of each queue's victims.
	victimWindowDivisor = 8
)

// adaptProbationLimit takes a miss, and moves capacity to the queue that has only just evicted its chunk. So the limit
// converges to the size at which a further byte would save equally many misses in both queues. A scan leaves it unchanged.
func (cache *Cache) adaptProbationLimit(key uint64, sizeBytes int64) {
	switch {
	case cache.probation.victims.contains(key):
		cache.probationLimitBytes = min(cache.probationLimitBytes+sizeBytes, cache.limitBytes.Load()*maxProbationPercent/100)
	case cache.main.victims.contains(key):
		cache.probationLimitBytes = max(cache.probationLimitBytes-sizeBytes, cache.limitBytes.Load()*minProbationPercent/100)
	}
}

// evictUntil evicts until getNeededBytes() fit, and fails if pinned segments hold the memory.
// The need is a function because eviction can close or open the segment that a chunk joins.
func (cache *Cache) evictUntil(getNeededBytes func() int64) bool {
	stepCount := cache.countEvictionSteps()
	for cache.usedBytes.Load()+getNeededBytes() > cache.limitBytes.Load() {
		source := cache.selectEvictionQueue()
		if stepCount--; stepCount < 0 || source.segments.Len() == 0 {
			return false
		}
		cache.evictOldest(source)
	}
	return true
}

// countEvictionSteps returns the calls of evictOldest that empty the cache. A segment is requeued once from probation
// and once per hit count, unless it is pinned or read again.
func (cache *Cache) countEvictionSteps() int {
	return (maxHitCount + 2) * (cache.probation.segments.Len() + cache.main.segments.Len())
}

// selectEvictionQueue returns an empty queue only if both are empty.
func (cache *Cache) selectEvictionQueue() *queue {
	if cache.probation.sizeBytes > cache.probationLimitBytes || cache.main.segments.Len() == 0 {
		return &cache.probation
	}
	return &cache.main
}

// evictOldest frees the oldest segment of source. Chunks that were read move to the main queue:
// with their segment if they fill most of it, else by copy.
func (cache *Cache) evictOldest(source *queue) {
	victim := source.getOldest()
	source.remove(victim)
	// Eviction of a pinned segment would free nothing now.
	if victim.referenceCount.Load() > 1 || isMostlyRead(victim) {
		for _, member := range victim.entries {
			if member.segment == victim {
				member.decayHitCount()
			}
		}
		cache.main.push(victim)
		return
	}
	for _, member := range cache.takeEntries(victim) {
		if member.segment != victim {
			continue
		}
		if victim.isPacked && member.decayHitCount() && cache.relocateEntry(member) {
			continue
		}
		cache.ghosts.add(member.getKey(), len(member.data))
		source.victims.add(member.getKey(), len(member.data))
		cache.unlinkEntry(member)
	}
	cache.retireSegment(victim)
}

// relocateEntry copies an entry to the main queue, with the memory between limitBytes and reserveLimitBytes.
func (cache *Cache) relocateEntry(moved *entry) bool {
	if !cache.canPack(len(moved.data)) { // It was packed under a larger capacity.
		return false
	}
	if !cache.main.canAppend(len(moved.data)) &&
		cache.usedBytes.Load()+cache.packedSegmentBytes+entryOverheadBytes > cache.reserveLimitBytes {
		return false
	}
	destination := cache.openSegment(&cache.main, len(moved.data)).allocateBytes(len(moved.data))
	destination.writeData(moved.data)
	cache.linkEntry(moved, destination)
	return true
}

func isMostlyRead(candidate *segment) bool {
	readBytes := 0
	for _, member := range candidate.entries {
		if member.segment == candidate && member.hitCount.Load() > 0 {
			readBytes += len(member.data)
		}
	}
	if !candidate.isPacked {
		return readBytes > 0
	}
	return readBytes >= len(candidate.extent.data)*3/4
}

// decayHitCount decrements a positive hit count and reports whether it did.
func (entry *entry) decayHitCount() bool {
	if entry.hitCount.Load() == 0 {
		return false
	}
	entry.hitCount.Add(-1)
	return true
}
