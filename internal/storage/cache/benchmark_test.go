package cache

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

func BenchmarkGet(b *testing.B) {
	cache := newCache(b, 256<<20)
	ids := make([]videoid.ID, 3000)
	for number := range ids {
		ids[number] = newID(number)
		readThrough(cache, number, 8300)
	}
	for number := 0; b.Loop(); number++ {
		chunk, _ := cache.Get(ids[number%len(ids)], 0)
		chunk.Release()
	}
}

// BenchmarkAdd adds to a full cache. The "shared" case replaces pages, as after sendfile.
func BenchmarkAdd(b *testing.B) {
	for _, benchmark := range []struct {
		name      string
		sizeBytes int
		sendCount int32
	}{{"small", 8300, 0}, {"large", videoid.ChunkBytes, 0}, {"shared", videoid.ChunkBytes, copiedSendCount + 1}} {
		b.Run(benchmark.name, func(b *testing.B) {
			const capacityBytes = 128 << 20
			cache, id, data := newCache(b, capacityBytes), newID(0), newData(0, benchmark.sizeBytes)
			addChunk := func() {
				binary.BigEndian.PutUint64(id[13:], rand.Uint64())
				cache.Add(id, 0, data, 1)
				cache.probation.segments.Back().Value.(*segment).sendCount.Store(benchmark.sendCount)
			}
			for range 2 * capacityBytes / len(data) {
				addChunk()
			}
			for b.Loop() {
				addChunk()
			}
		})
	}
}

// BenchmarkRecordMissBesideLargeAdds times the wait of an event loop for the cache's lock, while a job fills the cache.
func BenchmarkRecordMissBesideLargeAdds(b *testing.B) {
	cache := newCache(b, 128<<20)
	var isDone atomic.Bool
	var adder sync.WaitGroup
	adder.Go(func() {
		id, data := newID(0), newData(0, videoid.ChunkBytes)
		for !isDone.Load() {
			binary.BigEndian.PutUint64(id[13:], rand.Uint64())
			cache.Add(id, 0, data, 1)
		}
	})
	id := newID(1)
	var waitTime time.Duration
	for b.Loop() {
		time.Sleep(100 * time.Microsecond) // Otherwise this goroutine would rarely give up the lock.
		startedAt := time.Now()
		cache.RecordMiss(id, 0, 8300)
		waitTime += time.Since(startedAt)
	}
	isDone.Store(true)
	adder.Wait()
	b.ReportMetric(float64(waitTime)/float64(b.N), "ns/op")
}
