package cache

import (
	"runtime"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func measureLiveHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // The contents of a sync.Pool survive one collection.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestHeapEstimateFollowsGhostsEntriesAndResizes(t *testing.T) {
	const toleranceBytes = 1 << 20
	initialBytes := measureLiveHeapBytes()
	cache := newCache(t, 1<<30)
	checkEstimate := func(step string) {
		actualBytes := measureLiveHeapBytes() - initialBytes
		estimatedBytes := cache.EstimateHeapBytes()
		if estimatedBytes < actualBytes-toleranceBytes || estimatedBytes > 2*max(actualBytes, toleranceBytes) {
			t.Errorf("step=%s estimatedBytes=%d actualBytes=%d", step, estimatedBytes, actualBytes)
		}
	}
	id := newID(0)
	cache.RecordMiss(id, 0, 1)
	checkEstimate("ghosts")
	for index := range 100_000 {
		cache.Add(id, index, []byte{1}, 1)
	}
	checkEstimate("entries")
	testsupport.RequireSuccess(t, cache.SetCapacity(0))
	checkEstimate("disabled")
}
