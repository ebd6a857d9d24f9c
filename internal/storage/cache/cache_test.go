package cache

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

// newID returns the ID of a four-chunk video. The cache does not check chunks against it.
func newID(number int) videoid.ID {
	fields := videoid.Fields{SizeBytes: 4 * videoid.ChunkBytes}
	binary.BigEndian.PutUint64(fields.Key[8:], rand.NewPCG(uint64(number), 0).Uint64())
	return videotest.NewSigner().Issue(fields)
}

func newData(number, sizeBytes int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(number+1)), sizeBytes/4+1)[:sizeBytes]
}

func newCache(t testing.TB, capacityBytes int64) *Cache {
	cache, err := New(capacityBytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cache.Close)
	return cache
}

// getCommittedBytes returns the memory that the kernel has allocated to the arena.
func getCommittedBytes(cache *Cache) int64 {
	var status unix.Stat_t
	if err := unix.Fstat(cache.arena.descriptor, &status); err != nil {
		panic(err)
	}
	return status.Blocks * 512
}

// readThrough reports a hit, and adds the chunk after a miss.
func readThrough(cache *Cache, number, sizeBytes int) bool {
	id := newID(number)
	chunk, ok := cache.Get(id, 0)
	if ok {
		chunk.Release()
	} else {
		cache.Add(id, 0, newData(number, sizeBytes), 1)
	}
	return ok
}

func TestRandomOperationsKeepInvariants(t *testing.T) {
	sizes := []int{1, 700, 3000, 8000, 8192, 20_000, 65_536, 65_537, videoid.ChunkBytes}
	rapid.Check(t, func(t *rapid.T) {
		capacityBytes := rapid.SampledFrom([]int64{20_000, 100_000, 1 << 20, 2 << 20}).Draw(t, "capacityBytes")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		sizeCount := rapid.IntRange(1, len(sizes)).Draw(t, "sizeCount")
		getData := func(number int) []byte { return newData(number, sizes[number%sizeCount]) }
		cache, err := New(capacityBytes)
		if err != nil {
			t.Fatal(err)
		}
		defer cache.Close()
		pinned := map[int]Chunk{}
		for range 600 {
			number := random.IntN(1 + random.IntN(300))
			id, index := newID(number/5), number%5+ManifestIndex
			switch operation := random.IntN(20); {
			case operation < 9:
				cache.Add(id, index, getData(number), 1)
				if len(pinned) == 0 && capacityBytes >= 1<<20 && !cache.Contains(id, index) {
					t.Fatalf("number=%d was not admitted", number)
				}
			case operation == 9:
				if cache.Remove(id); cache.Contains(id, index) {
					t.Fatalf("number=%d is present after Remove", number)
				}
			default:
				if chunk, ok := cache.Get(id, index); ok {
					pinned[number].Release()
					pinned[number] = chunk
				}
			}
			for number, chunk := range pinned {
				if !bytes.Equal(chunk.Data, getData(number)) {
					t.Fatalf("number=%d has wrong bytes", number)
				}
			}
			if random.IntN(4) == 0 {
				releaseAll(pinned)
			}
			if used, committed := cache.GetUsedBytes(), getCommittedBytes(cache); max(used, committed) > capacityBytes {
				t.Fatalf("usedBytes=%d committedBytes=%d capacityBytes=%d", used, committed, capacityBytes)
			}
		}
		cache.Clear()
		if releaseAll(pinned); cache.GetUsedBytes() != 0 {
			t.Fatalf("usedBytes=%d after Clear", cache.GetUsedBytes())
		}
	})
}

func releaseAll(pinned map[int]Chunk) {
	for _, chunk := range pinned {
		chunk.Release()
	}
	clear(pinned)
}

func TestScanDisplacesNoPopularChunk(t *testing.T) {
	for sizeBytes, capacityBytes := range map[int]int{8000: 8 << 20, 200_000: 8 << 20, videoid.ChunkBytes: 64 << 20} {
		cache, popularCount := newCache(t, int64(capacityBytes)), capacityBytes/3/sizeBytes
		scanNumber := popularCount
		for number := range popularCount { // Popular and unread chunks share segments.
			readThrough(cache, number, sizeBytes)
			readThrough(cache, number, sizeBytes)
			readThrough(cache, scanNumber, sizeBytes)
			scanNumber++
		}
		for range 5 * capacityBytes / sizeBytes {
			readThrough(cache, scanNumber, sizeBytes)
			scanNumber++
		}
		for number := range popularCount {
			chunk, _ := cache.Get(newID(number), 0)
			if !bytes.Equal(chunk.Data, newData(number, sizeBytes)) {
				t.Fatalf("sizeBytes=%d: number=%d was evicted or changed by a scan", sizeBytes, number)
			}
			chunk.Release()
		}
	}
}

func TestNewlyPopularChunksReplaceOldOnes(t *testing.T) {
	const sizeBytes, setCount = 8000, 350 // One set fills 70% of the cache.
	cache := newCache(t, 4<<20)
	for set := range 3 {
		hitCount := 0
		for range 6 {
			hitCount = 0
			for number := range setCount {
				if readThrough(cache, set*setCount+number, sizeBytes) {
					hitCount++
				}
			}
		}
		if hitCount < setCount*9/10 {
			t.Errorf("set=%d hitCount=%d setCount=%d", set, hitCount, setCount)
		}
	}
}

func shareFile(t *testing.T, chunk Chunk) (int, int64) {
	for sendCount := 0; ; sendCount++ {
		descriptor, offset, ok := chunk.ShareFile()
		if ok != (sendCount == copiedSendCount) {
			t.Fatalf("sendCount=%d ok=%t", sendCount, ok)
		}
		if ok {
			return descriptor, offset
		}
	}
}

func TestSocketKeepsPagesOfReusedExtent(t *testing.T) {
	for name, capacityBytes := range map[string]int64{"one chunk": 4 << 20, "packed": 48 << 20, "huge page": 256 << 20} {
		t.Run(name, func(t *testing.T) { testExtentReuse(t, newCache(t, capacityBytes)) })
	}
}

func testExtentReuse(t *testing.T, cache *Cache) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	sender, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()

	cache.Add(newID(0), 0, newData(0, videoid.ChunkBytes), 1)
	chunk, _ := cache.Get(newID(0), 0)
	descriptor, extentOffset := shareFile(t, chunk)
	rawSender, _ := sender.(*net.TCPConn).SyscallConn()
	sentBytes := 0
	_ = rawSender.Control(func(socket uintptr) {
		sentBytes, err = unix.Sendfile(int(socket), descriptor, new(extentOffset), len(chunk.Data))
	})
	if err != nil || sentBytes == 0 {
		t.Fatalf("sentBytes=%d err=%v", sentBytes, err)
	}
	chunk.Release()
	cache.Remove(newID(0))

	cache.Add(newID(1), 0, newData(1, videoid.ChunkBytes), 1)
	chunk, _ = cache.Get(newID(1), 0)
	defer chunk.Release()
	if _, reusedOffset := shareFile(t, chunk); reusedOffset != extentOffset {
		t.Fatalf("extent was not reused: reusedOffset=%d extentOffset=%d", reusedOffset, extentOffset)
	}
	received := make([]byte, sentBytes)
	if _, err := io.ReadFull(receiver, received); err != nil || !bytes.Equal(received, newData(0, sentBytes)) {
		t.Fatalf("socket delivered wrong bytes: err=%v", err)
	}
}

func TestMemoryIsCommittedAsUsedAndOffHeap(t *testing.T) {
	const capacityBytes, chunkCount = 256 << 20, 4000
	getHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // frees the sync.Pool of every signer that newID created
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialBytes := getHeapBytes()
	cache := newCache(t, capacityBytes)
	if committedBytes := getCommittedBytes(cache); committedBytes != 0 {
		t.Errorf("empty cache: committedBytes=%d", committedBytes)
	}
	for number := range chunkCount {
		readThrough(cache, number, 8000)
	}
	if entryBytes := (getHeapBytes() - initialBytes) / chunkCount; 2*entryBytes > entryOverheadBytes {
		t.Errorf("entryBytes=%d entryOverheadBytes=%d", entryBytes, entryOverheadBytes)
	}
	if cache.Clear(); getCommittedBytes(cache) > extentBytes {
		t.Errorf("after Clear: committedBytes=%d", getCommittedBytes(cache))
	}
}

func TestKeyCollisionNeverReturnsAnotherVideo(t *testing.T) {
	cache, first := newCache(t, 1<<20), newID(0)
	second := first
	second[len(second)-1]++
	cache.Add(first, 0, []byte("first"), 1)
	if _, ok := cache.Get(second, 0); ok {
		t.Fatal("Get returned the chunk of another ID with the same hash")
	}
	cache.Add(second, 0, []byte("second"), 1)
	cache.Remove(first)
	chunk, ok := cache.Get(second, 0)
	defer chunk.Release()
	if !ok || string(chunk.Data) != "second" || cache.Contains(first, 0) {
		t.Errorf("after removing the first of two colliding chunks: ok=%t data=%q", ok, chunk.Data)
	}
}

func TestDisabledAndClosedCaches(t *testing.T) {
	if _, err := New(-1); err == nil {
		t.Error("New accepted capacityBytes=-1")
	}
	disabled := newCache(t, 0)
	if readThrough(disabled, 0, 10); readThrough(disabled, 0, 10) {
		t.Error("a disabled cache had a hit")
	}
	disabled.Remove(newID(0))
	disabled.Clear()

	closed := newCache(t, 1<<20)
	readThrough(closed, 0, 10)
	chunk, _ := closed.Get(newID(0), 0)
	closed.Close()
	if !bytes.Equal(chunk.Data, newData(0, 10)) {
		t.Error("Close changed a pinned chunk")
	}
	chunk.Release()
	if readThrough(closed, 0, 10); readThrough(closed, 0, 10) {
		t.Error("a closed cache had a hit")
	}
}

func TestConcurrentUse(t *testing.T) {
	cache := newCache(t, 1<<20)
	var workers sync.WaitGroup
	for worker := range 8 {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(worker), 0))
			for range 2000 {
				number := random.IntN(1 + random.IntN(400))
				id, data := newID(number), newData(number, 500+number*number%12_000)
				cache.PrefetchFirstChunks([]uint64{id.GetHash()})
				chunk, ok := cache.Get(id, 0)
				if random.IntN(50) == 0 {
					cache.Remove(id)
				} else if !ok {
					cache.Add(id, 0, data, 1)
				}
				if ok && !bytes.Equal(chunk.Data, data) {
					t.Errorf("number=%d has wrong bytes", number)
				}
				chunk.Release()
			}
		})
	}
	workers.Wait()
	if cache.Clear(); cache.GetUsedBytes() != 0 {
		t.Errorf("usedBytes=%d after Clear", cache.GetUsedBytes())
	}
}

func TestChurnReusesPages(t *testing.T) {
	cache, dropCount := newCache(t, 4<<20), 0
	for number := range 20_000 {
		committedBytes := getCommittedBytes(cache)
		if readThrough(cache, number, 3000); number%4 == 0 {
			readThrough(cache, number, 3000) // Eviction relocates this chunk.
		}
		if getCommittedBytes(cache) < committedBytes || len(cache.arena.freeOffsets) > 0 {
			dropCount++
		}
	}
	if dropCount > 0 {
		t.Errorf("pages were missing after dropCount=%d additions", dropCount)
	}
}

func TestSecondMissIsRepeatedOnlyWithinTheCapacity(t *testing.T) {
	const capacityBytes, sizeBytes = 1 << 20, 64 << 10
	for otherCount, expected := range map[int]bool{1: true, capacityBytes / sizeBytes: false} {
		cache := newCache(t, capacityBytes)
		for number := range 1 + otherCount {
			if cache.RecordMiss(newID(number), 0, sizeBytes) {
				t.Errorf("the first miss of number=%d counts as repeated", number)
			}
		}
		if actual := cache.RecordMiss(newID(0), 0, sizeBytes); actual != expected {
			t.Errorf("otherCount=%d: isRepeated=%t", otherCount, actual)
		}
	}
}
