package cache

import "fmt"

// SetCapacity changes the capacity while the cache is in use. A larger cache keeps every chunk. A smaller one evicts
// the excess before the call returns, and frees a pinned segment at its last Release. After an error nothing has changed.
//
// The size of an arena and of its packed segments follows from the capacity, so each capacity has its own arena.
// Existing segments stay in the previous arena, which is unmapped when its last segment is freed.
func (cache *Cache) SetCapacity(capacityBytes int64) error {
	if capacityBytes < 0 {
		return fmt.Errorf("set cache capacity: capacityBytes=%d is negative", capacityBytes)
	}
	cache.resizeMutex.Lock()
	defer cache.resizeMutex.Unlock()
	stepCount, err := cache.beginResize(capacityBytes)
	if err != nil {
		return err
	}
	for cache.evictExcessSegment(stepCount <= 0) {
		stepCount--
	}
	return nil
}

// IsEnabled reports whether the capacity admits any chunk.
func (cache *Cache) IsEnabled() bool { return cache.limitBytes.Load() > 0 }

// GetLimitBytes returns the most that GetUsedBytes can be at present.
func (cache *Cache) GetLimitBytes() int64 { return cache.limitBytes.Load() }

// beginResize installs the limits and the arena of capacityBytes, and returns the result of countEvictionSteps.
func (cache *Cache) beginResize(capacityBytes int64) (stepCount int, err error) {
	ghosts := ghostTable{windowBytes: capacityBytes}
	victims := ghostTable{windowBytes: capacityBytes / victimWindowDivisor}
	packedSegmentBytes := min(extentBytes, roundUpToPage(capacityBytes/minSegmentCount+1))
	ghostBytes := (ghosts.getGhostCount() + 2*victims.getGhostCount()) * ghostOverheadBytes
	reserveLimitBytes := capacityBytes - ghostBytes
	limitBytes := reserveLimitBytes - packedSegmentBytes

	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var nextArena *arena
	if limitBytes > 0 && !cache.isClosed {
		nextArena, err = newArena(capacityBytes/(packedSegmentBytes/minPackedCount) + 1)
	}
	if err != nil {
		return 0, err
	}
	cache.replaceArena(nextArena)
	cache.ghosts = ghosts
	cache.ghostBytes.Store(ghostBytes)
	cache.probation.victims = victims
	cache.main.victims = victims
	cache.packedSegmentBytes = packedSegmentBytes
	cache.probationLimitBytes = capacityBytes * minProbationPercent / 100
	cache.reserveLimitBytes = reserveLimitBytes
	cache.limitBytes.Store(limitBytes)
	cache.isResizing = true
	return cache.countEvictionSteps(), nil
}

// replaceArena needs Cache.mutex. nextArena may be nil.
func (cache *Cache) replaceArena(nextArena *arena) {
	if cache.arena != nil {
		cache.arena.retire()
	}
	cache.arena = nextArena
	cache.probation.open = nil
	cache.main.open = nil
}

// evictExcessSegment holds Cache.mutex for one segment only, because event loops take it. With isForced it also drops
// a segment that is pinned or keeps being read. It ends the resize and returns false if there is no excess.
func (cache *Cache) evictExcessSegment(isForced bool) bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	source := cache.selectEvictionQueue()
	cache.isResizing = cache.usedBytes.Load() > cache.limitBytes.Load() && source.segments.Len() > 0
	switch {
	case !cache.isResizing:
	case isForced:
		cache.removeSegment(source.getOldest())
	default:
		cache.evictOldest(source)
	}
	return cache.isResizing
}

// removeSegment leaves a segment with an Add in progress to finishAdd, which retires it.
func (cache *Cache) removeSegment(removed *segment) {
	for _, member := range removed.entries {
		if member.segment == removed {
			cache.unlinkEntry(member)
		}
	}
	if removed.liveCount == 0 {
		cache.retireSegment(removed)
	}
}
