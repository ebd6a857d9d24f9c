package blobstore_test

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// TestColdNodeFootprint is one node's share of 24 videos of 8.3 MB, after demotion and without any
// further call. 1.83x leaves 173 kB per node over the payload of 1.804x.
func TestColdNodeFootprint(t *testing.T) {
	t.Parallel()
	const fragmentCount, fragmentBytes, maxOverheadBytes = 22, 555_000, 110_000
	h := newDiskHarness(t)
	replicas := append(storetest.NewRecords(0, 20, blobstore.KindReplica, 8300), storetest.NewRecord(20, blobstore.KindReplica, 2<<20))
	large := storetest.NewLargeReplica(21, 2<<20)
	storetest.PutRecords(t, h, replicas...)
	h.expectSuccess(storetest.StageRecord(h, large))
	fragments := storetest.NewRecords(0, fragmentCount, blobstore.KindFragment, fragmentBytes)
	h.putSeparately(slices.Concat(fragments, storetest.NewRecords(0, 8, blobstore.KindMark, 0)))
	h.expectSuccess(errors.Join(h.WriteCheckpoints(), h.Drop(storetest.ListKeys(append(replicas, large)))))

	var overheadBytes int64
	defer func() { t.Logf("overheadBytes=%d", overheadBytes) }()
	testsupport.WaitUntil(t, time.Minute, "the fast volume is empty", func() bool {
		overheadBytes = measureAllocatedBytes(t, h.options.FastDirectories[0]+"/..") - fragmentCount*fragmentBytes
		return overheadBytes <= maxOverheadBytes && h.GetUsage().Fast.AllocatedBytes == 0
	})
	storetest.ExpectRecords(t, h, fragments...)
}

func TestBusyVolumeReclaimsSmallSegments(t *testing.T) {
	t.Parallel()
	h := newMemoryHarness(t, func(options *blobstore.Options) { options.FastLimitBytes = 16 << 20 })
	records := storetest.NewRecords(0, 200, blobstore.KindReplica, 8300)
	storetest.PutRecords(t, h, records...)
	h.expectSuccess(h.Drop(storetest.ListKeys(records)))
	testsupport.WaitUntil(t, time.Minute, "the sealed segments are unlinked", func() bool {
		records = append(records, storetest.NewRecord(len(records), blobstore.KindReplica, 1))
		storetest.PutRecords(t, h, records[len(records)-1])
		usage := h.GetUsage().Fast
		return usage.AllocatedBytes-usage.LiveBytes < 256<<10
	})
}

func TestLargeDeadRecordIsFreedWithoutCopying(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("holes are punched on Linux only")
	}
	h, records := newDiskHarness(t), storetest.NewRecords(0, 5, blobstore.KindFragment, 500_000)
	storetest.PutRecords(t, h, records...)
	path, _ := h.LocateRecord(records[0].Key)
	storetest.PutRecords(t, h, storetest.NewRecord(2, blobstore.KindTombstone, 0))
	h.expectSuccess(h.ReclaimSpace())
	h.restartWith(h.removeIndexes)
	actualPath, _ := h.LocateRecord(records[0].Key)
	if allocatedBytes := max(measureAllocatedBytes(t, path), h.GetUsage().Capacity.AllocatedBytes); actualPath != path || allocatedBytes > 2_030_000 {
		t.Errorf("actualPath=%q expectedPath=%q allocatedBytes=%d", actualPath, path, allocatedBytes)
	}
	storetest.ExpectRecords(t, h, slices.Delete(records, 2, 3)...)
}

// fillStore puts records until the first error, which must be ErrFull.
func (h *harness) fillStore(kind blobstore.Kind) (records []blobstore.Record) {
	for {
		record := storetest.NewRecord(len(records), kind, 5000)
		if err := h.Put([]blobstore.Record{record})[0]; err != nil {
			storetest.ExpectError(h.t, err, blobstore.ErrFull)
			return records
		}
		records = append(records, record)
	}
}

func TestLimitOverflowsThenRefuses(t *testing.T) {
	const limitBytes = 1 << 20
	h := newMemoryHarness(t, func(options *blobstore.Options) {
		options.FastLimitBytes, options.CapacityLimitBytes = limitBytes, limitBytes
	})
	records := h.fillStore(blobstore.KindReplica)
	fast, capacity := h.GetUsage().Fast, h.GetUsage().Capacity
	// The capacity volume is full once it has just the space for the fragments of all replicas, which take half their bytes.
	demotionBytes := (fast.AllocatedBytes + capacity.AllocatedBytes) / 2
	for name, usedBytes := range map[string]int64{"fast": fast.AllocatedBytes, "capacity": capacity.AllocatedBytes + demotionBytes} {
		if usedBytes < limitBytes*9/10 || usedBytes > limitBytes || fast.LimitBytes != limitBytes || capacity.LimitBytes != limitBytes {
			t.Fatalf("class=%s usedBytes=%d limitBytes=%d usage=%+v", name, usedBytes, limitBytes, h.GetUsage())
		}
	}
	_, err := h.StageReplica()
	storetest.ExpectError(t, err, blobstore.ErrFull)
	storetest.PutRecords(t, h, records[0], storetest.NewRecord(0, blobstore.KindMark, 0), storetest.NewRecord(1, blobstore.KindTombstone, 0))

	var kept, dropped []blobstore.Record
	for pair := range slices.Chunk(records[2:], 2) {
		kept, dropped = append(kept, pair[0]), append(dropped, pair[1:]...)
	}
	h.expectSuccess(errors.Join(h.Drop(storetest.ListKeys(dropped)), h.ReclaimSpace()))
	storetest.ExpectRecords(t, h, kept...)
	storetest.PutRecords(t, h, dropped[:len(dropped)*8/10]...)
}

func TestFileSystemReserve(t *testing.T) {
	h, records := newMemoryHarness(t), storetest.NewRecords(0, 2, blobstore.KindFragment, 100)
	storetest.PutRecords(t, h, records[0])
	h.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 800 << 20})
	storetest.ExpectError(t, h.Put(records[1:])[0], blobstore.ErrFull)
	storetest.PutRecords(t, h, storetest.NewRecord(5, blobstore.KindTombstone, 0))
	h.expectSuccess(h.Drop(storetest.ListKeys(records)))
}

func TestCompactionOnFullDiskKeepsOldSegment(t *testing.T) {
	var isFull atomic.Bool
	h := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if isFull.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	records := storetest.NewRecords(0, 10, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, h, records...)
	h.expectSuccess(errors.Join(h.WriteCheckpoints(), h.Drop(storetest.ListKeys(records[5:]))))
	isFull.Store(true)
	storetest.ExpectError(t, h.ReclaimSpace(), blobstore.ErrFull)
	storetest.ExpectError(t, h.Put(records[5:6])[0], blobstore.ErrFull)
	h.restartWith(func() {})
	storetest.ExpectRecords(t, h, records[:5]...)

	isFull.Store(false)
	h.expectSuccess(h.ReclaimSpace())
	if usage := h.GetUsage().Capacity; usage.AllocatedBytes != usage.LiveBytes || usage.FailedVolumeCount != 0 {
		t.Errorf("usage=%+v, expected no garbage", usage)
	}
	storetest.ExpectRecords(t, h, records[:5]...)
}

// partialWriteFileSystem simulates a disk that fills up in the middle of a write.
type partialWriteFileSystem struct {
	vfs.FS
	isFull *atomic.Bool
}

type partialWriteFile struct {
	vfs.File
	isFull *atomic.Bool
}

func (f partialWriteFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return partialWriteFile{file, f.isFull}, err
}

func (f partialWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.isFull.Load() {
		_, err := f.File.WriteAt(data[:len(data)-1], offset)
		return 0, errors.Join(err, syscall.ENOSPC)
	}
	return f.File.WriteAt(data, offset)
}

func TestRefusedDropDoesNotReturnAtReplay(t *testing.T) {
	var isFull atomic.Bool
	h := newDiskHarness(t, func(options *blobstore.Options) { options.FileSystem = partialWriteFileSystem{vfs.Default, &isFull} })
	records := storetest.NewRecords(0, 2, blobstore.KindFragment, 100)
	storetest.PutRecords(t, h, records...)
	isFull.Store(true)
	storetest.ExpectError(t, h.Drop(storetest.ListKeys(records)), blobstore.ErrFull)
	storetest.PutRecords(t, h, records...)
	h.restartWith(h.removeIndexes)
	storetest.ExpectRecords(t, h, records...)
}

func TestStagedReplicaIsWrittenOnce(t *testing.T) {
	var blobWriteCount atomic.Int64
	h := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".blob") {
			blobWriteCount.Add(1)
		}
		return nil
	}))
	h.expectSuccess(storetest.StageRecord(h, storetest.NewLargeReplica(1, 3*videoid.ChunkBytes)))
	_, err := storetest.StageContent(h, make([]byte, 10)) // A crash interrupts this one.
	h.expectSuccess(err)
	h.restartFrom(h.cloneCrashImage(100, 0))
	segmentBytes := len(h.readFile(h.listFiles("/data/fast", ".segment")[0]))
	if blobs := h.listFiles("/data/fast", ".blob"); blobWriteCount.Load() != 4 || segmentBytes != blobstore.HeaderBytes || len(blobs) != 1 {
		t.Errorf("blobWriteCount=%d segmentBytes=%d blobs=%v", blobWriteCount.Load(), segmentBytes, blobs)
	}
}

func TestStagedReplicaOverflowsMidway(t *testing.T) {
	h := newMemoryHarness(t, func(options *blobstore.Options) { options.FastLimitBytes = 3 * videoid.ChunkBytes })
	record := storetest.NewLargeReplica(1, 4*videoid.ChunkBytes+5000)
	h.expectSuccess(storetest.StageRecord(h, record))
	storetest.ExpectRecords(t, h, record)
	if usage, blobs := h.GetUsage(), h.listFiles("/data/fast", ".blob"); usage.Fast.AllocatedBytes != 0 || len(blobs) != 0 {
		t.Errorf("usage=%+v blobs=%v, expected an empty fast volume", usage, blobs)
	}
}

func TestOpenFilesAreBounded(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	h := newDiskHarness(t, func(options *blobstore.Options) { options.FastDirectories = nil })
	records := storetest.NewRecords(0, blobstore.MaxOpenFileCount+50, blobstore.KindReplica, 10)
	for _, record := range records {
		h.expectSuccess(storetest.StageRecord(h, record))
	}
	storetest.ExpectRecords(t, h, records...)
	openCount := 0
	for _, descriptor := range h.listFiles("/proc/self/fd", "") {
		if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, h.options.CapacityDirectories[0]) && strings.HasSuffix(target, ".blob") {
			openCount++
		}
	}
	if openCount != blobstore.MaxOpenFileCount {
		t.Errorf("actualOpenCount=%d expectedOpenCount=%d", openCount, blobstore.MaxOpenFileCount)
	}
}

// TestReadsDuringReclamation expects no error and no loss while records move and their old bytes are freed.
func TestReadsDuringReclamation(t *testing.T) {
	t.Parallel()
	h := newDiskHarness(t, func(options *blobstore.Options) {
		options.OnLoss = func(keys []blobstore.Key) { t.Errorf("lostKeyCount=%d", len(keys)) }
	})
	stable := append(storetest.NewRecords(0, 5, blobstore.KindFragment, 550), storetest.NewRecord(5, blobstore.KindFragment, 70_000))
	storetest.PutRecords(t, h, stable...)
	var isDone atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isDone.Store(true)
	repeat := func(action func() error) {
		workers.Go(func() {
			for !isDone.Load() && !t.Failed() {
				if err := action(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	repeat(func() (err error) {
		for _, record := range stable {
			if data, readErr := h.Read(record.Key, 0, 0, -1); !bytes.Equal(data, record.Payload) {
				err = errors.Join(err, readErr, errors.New("wrong bytes"))
			}
		}
		return err
	})
	churn := storetest.NewRecords(10, 4, blobstore.KindFragment, 9000)
	repeat(func() error { return errors.Join(errors.Join(h.Put(churn)...), h.Drop(storetest.ListKeys(churn))) })
	testsupport.WaitUntil(t, time.Minute, "the records have moved five times", func() bool {
		h.expectSuccess(h.ReclaimSpace())
		path, _ := h.LocateRecord(stable[0].Key)
		return path >= h.options.CapacityDirectories[0]+"/0000000006"
	})
}
