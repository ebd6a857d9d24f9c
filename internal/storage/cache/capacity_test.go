package cache

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

var testCapacities = []int64{0, 4000, 20_000, 1 << 20, 3 << 20, 16 << 20}

func newMixedData(number int) []byte {
	sizes := []int{1, 700, 8000, 20_000, 100_000, videoid.ChunkBytes}
	return newData(number, sizes[number%len(sizes)])
}

func TestRandomResizesKeepInvariants(t *testing.T) {
	var contents [][]byte
	for number := range 100 {
		contents = append(contents, newMixedData(number))
	}
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		cache, _ := New(0)
		pinned, arenas := map[int]Chunk{}, []*arena{}
		for _, capacityBytes := range rapid.SliceOfN(rapid.SampledFrom(testCapacities), 1, 6).Draw(t, "capacities") {
			if err := cache.SetCapacity(capacityBytes); err != nil {
				t.Fatal(err)
			}
			arenas = append(arenas, cache.arena)
			for number, chunk := range pinned {
				if !bytes.Equal(chunk.Data, contents[number]) {
					t.Fatalf("number=%d has wrong bytes", number)
				}
			}
			releaseAll(pinned)
			for range 80 {
				if usedBytes := cache.GetUsedBytes(); usedBytes > capacityBytes {
					t.Fatalf("usedBytes=%d capacityBytes=%d", usedBytes, capacityBytes)
				}
				number := random.IntN(len(contents))
				chunk, isCached := cache.Get(newID(number), 0)
				if isCached {
					pinned[number].Release()
					pinned[number] = chunk
				}
				cache.Add(newID(number), 0, contents[number], 1)
				if random.IntN(8) == 0 {
					releaseAll(pinned)
				}
			}
		}
		cache.Close()
		releaseAll(pinned)
		for _, used := range arenas {
			if used != nil && (!used.isRetired || used.usedCount != 0) {
				t.Fatalf("an arena is still mapped: isRetired=%v usedCount=%d", used.isRetired, used.usedCount)
			}
		}
	})
}

func TestLargerCapacityKeepsChunksAndAdmitsMore(t *testing.T) {
	const chunkCount, sizeBytes = 100, 200_000
	cache := newCache(t, 4<<20)
	for number := range chunkCount {
		if number == 10 {
			testsupport.RequireSuccess(t, cache.SetCapacity(32<<20))
		}
		readThrough(cache, number, sizeBytes)
	}
	for number := range chunkCount {
		chunk, isCached := cache.Get(newID(number), 0)
		if !isCached {
			t.Fatalf("number=%d was evicted", number)
		}
		chunk.segment.sendCount.Store(copiedSendCount)
		descriptor, offset, _ := chunk.ShareFile()
		shared := make([]byte, sizeBytes)
		if _, err := unix.Pread(descriptor, shared, offset); err != nil || !bytes.Equal(shared, newData(number, sizeBytes)) {
			t.Fatalf("the file of number=%d has wrong bytes: err=%v", number, err)
		}
		chunk.Release()
	}
}

func TestClosedCacheStaysEmptyAfterResize(t *testing.T) {
	cache := newCache(t, 0)
	cache.Close()
	testsupport.RequireSuccess(t, cache.SetCapacity(1<<20))
	cache.Add(newID(0), 0, newData(0, 100), 1)
	if cache.Contains(newID(0), 0) {
		t.Error("a closed cache has admitted a chunk")
	}
}

func TestConcurrentResizesServeOnlyAddedBytes(t *testing.T) {
	cache := newCache(t, 1<<20)
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 3000 {
				number := random.IntN(50)
				data := newMixedData(number)
				cache.Add(newID(number), 0, data, 1)
				chunk, isCached := cache.Get(newID(number), 0)
				var err error
				if number == 0 {
					err = cache.SetCapacity(testCapacities[random.IntN(len(testCapacities))])
				}
				if err != nil || isCached && !bytes.Equal(chunk.Data, data) {
					t.Errorf("number=%d has wrong bytes, or err=%v", number, err)
				}
				chunk.Release()
			}
		})
	}
	workers.Wait()
	testsupport.RequireSuccess(t, cache.SetCapacity(0))
	if usedBytes := cache.GetUsedBytes(); usedBytes != 0 || cache.IsEnabled() {
		t.Errorf("usedBytes=%d isEnabled=%v at capacityBytes=0", usedBytes, cache.IsEnabled())
	}
}
