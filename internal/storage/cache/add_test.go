package cache

import (
	"bytes"
	"testing"
)

// Each operation runs while an Add, which shares its segment with video 1, holds no lock.
func TestOperationsDuringTheCopyOfAnAdd(t *testing.T) {
	const capacityBytes, sizeBytes = 1 << 20, 3000
	testCases := map[string]struct {
		runOperation func(cache *Cache)
		isCached     bool
	}{
		"removal of the segment's last entry": {func(cache *Cache) { cache.Remove(newID(1)) }, true},
		"the same Add":                        {func(cache *Cache) { readThrough(cache, 0, sizeBytes) }, true},
		"Close":                               {(*Cache).Close, false},
		"eviction of everything": {func(cache *Cache) {
			for number := range 3 * capacityBytes / sizeBytes {
				readThrough(cache, 2+number, sizeBytes)
			}
		}, true},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			cache := newCache(t, capacityBytes)
			readThrough(cache, 1, sizeBytes)
			added, expectedData := &entry{id: newID(0), generation: 2}, newData(0, sizeBytes)
			destination, _ := cache.beginAdd(added, sizeBytes)
			if cache.Contains(added.id, 0) {
				t.Fatal("the chunk is readable before its copy")
			}
			testCase.runOperation(cache)
			destination.writeData(expectedData)
			cache.finishAdd(added, destination)

			chunk, isCached := cache.Get(added.id, 0)
			isCorrect := bytes.Equal(chunk.Data, expectedData) && chunk.Generation == 2
			if isCached != testCase.isCached || isCached != isCorrect {
				t.Errorf("isCached=%t isCorrect=%t, expected both to be %t", isCached, isCorrect, testCase.isCached)
			}
			chunk.Release()
			cache.Remove(added.id)
			if cache.Contains(added.id, 0) {
				t.Error("the chunk is cached after Remove")
			}
			cache.Clear()
			if usedBytes := cache.GetUsedBytes(); usedBytes != 0 {
				t.Errorf("usedBytes=%d after Clear, expected 0", usedBytes)
			}
		})
	}
}
