package cache

import "testing"

// Each chunk is read twice, at a distance that exceeds the initial probation queue.
func TestProbationGrowsUntilSecondReadsHit(t *testing.T) {
	const capacityBytes, sizeBytes, distance, chunkCount = 8 << 20, 8000, 150, 3000
	cache := newCache(t, capacityBytes)
	for number := range 2 * capacityBytes / sizeBytes {
		readThrough(cache, chunkCount+number, sizeBytes)
		readThrough(cache, chunkCount+number, sizeBytes)
	}
	hitCount := 0
	for number := distance; number < chunkCount; number++ {
		readThrough(cache, number, sizeBytes)
		if readThrough(cache, number-distance, sizeBytes) {
			hitCount++
		}
	}
	if hitCount < chunkCount*3/4 {
		t.Errorf("hitCount=%d chunkCount=%d", hitCount, chunkCount)
	}
}

func TestProbationShrinksAfterMissesOfTheMainQueue(t *testing.T) {
	const capacityBytes, sizeBytes = 8 << 20, 8000
	cache := newCache(t, capacityBytes)
	cache.probationLimitBytes = capacityBytes / 2
	for step := range 6000 {
		popularNumber := step % (capacityBytes / 2 / sizeBytes)
		readThrough(cache, popularNumber, sizeBytes)
		readThrough(cache, popularNumber, sizeBytes)
		readThrough(cache, capacityBytes+step, sizeBytes)
	}
	if cache.probationLimitBytes >= capacityBytes/2 {
		t.Errorf("probationLimitBytes=%d has not fallen", cache.probationLimitBytes)
	}
}
