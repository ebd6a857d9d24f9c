package diskstore_test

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
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// TestColdNodeFootprint is one node's share of 24 videos of 8.3 MB, after demotion and without any
// further call. 1.83x leaves 173 kB per node over the payload of 1.804x.
func TestColdNodeFootprint(t *testing.T) {
	t.Parallel()
	const fragmentCount, fragmentBytes, maxOverheadBytes = 22, 555_000, 110_000
	harness := newDiskHarness(t)
	replicas := append(storetest.NewRecords(0, 20, blobstore.KindReplica, 8300), storetest.NewRecord(20, blobstore.KindReplica, 2<<20))
	large := storetest.NewLargeReplica(21, 2<<20)
	storetest.PutRecords(t, harness, replicas...)
	harness.expectSuccess(storetest.StageRecord(harness, large))
	fragments := storetest.NewRecords(0, fragmentCount, blobstore.KindFragment, fragmentBytes)
	harness.putSeparately(slices.Concat(fragments, storetest.NewRecords(0, 8, blobstore.KindCommitMarker, 0)))
	harness.expectSuccess(errors.Join(harness.WriteCheckpoints(), harness.Drop(storetest.ListKeys(append(replicas, large)))))

	segmentPath, _ := harness.LocateRecord(fragments[0].Key)
	var overheadBytes int64
	defer func() { t.Logf("overheadBytes=%d", overheadBytes) }()
	testsupport.WaitUntil(t, time.Minute, "the fast volume is empty", func() bool {
		overheadBytes = measureAllocatedBytes(t, harness.options.FastDirectories[0]+"/..") - measureExtentTreeBytes(segmentPath) - fragmentCount*fragmentBytes
		return overheadBytes <= maxOverheadBytes && harness.GetUsage().Fast.AllocatedBytes == 0
	})
	storetest.ExpectRecords(t, harness, fragments...)
}

// measureExtentTreeBytes returns the one block that ext4 adds to a file of over four extents, or 0. Other processes'
// writes determine the number of extents. Any larger allocation beyond the file's size is the store's own.
func measureExtentTreeBytes(path string) int64 {
	const blockBytes = 4096
	var status syscall.Stat_t
	if syscall.Stat(path, &status) == nil && (status.Blocks*512-status.Size)/blockBytes == 1 {
		return blockBytes
	}
	return 0
}

func TestBusyVolumeReclaimsSmallSegments(t *testing.T) {
	t.Parallel()
	harness := newMemoryHarness(t, func(options *diskstore.Options) { options.FastLimitBytes = 16 << 20 })
	records := storetest.NewRecords(0, 200, blobstore.KindReplica, 8300)
	storetest.PutRecords(t, harness, records...)
	harness.expectSuccess(harness.Drop(storetest.ListKeys(records)))
	testsupport.WaitUntil(t, time.Minute, "the sealed segments are unlinked", func() bool {
		records = append(records, storetest.NewRecord(len(records), blobstore.KindReplica, 1))
		storetest.PutRecords(t, harness, records[len(records)-1])
		usage := harness.GetUsage().Fast
		return usage.AllocatedBytes-usage.LiveBytes < 256<<10
	})
}

func TestLargeDeadRecordIsFreedWithoutCopying(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("holes are punched on Linux only")
	}
	harness, records := newDiskHarness(t), storetest.NewRecords(0, 5, blobstore.KindFragment, 500_000)
	storetest.PutRecords(t, harness, records...)
	path, _ := harness.LocateRecord(records[0].Key)
	storetest.PutRecords(t, harness, storetest.NewRecord(2, blobstore.KindTombstone, 0))
	harness.expectSuccess(harness.ReclaimSpace())
	harness.restartWith(harness.removeIndexes)
	actualPath, _ := harness.LocateRecord(records[0].Key)
	if allocatedBytes := max(measureAllocatedBytes(t, path), harness.GetUsage().Capacity.AllocatedBytes); actualPath != path || allocatedBytes > 2_030_000 {
		t.Errorf("actualPath=%q expectedPath=%q allocatedBytes=%d", actualPath, path, allocatedBytes)
	}
	storetest.ExpectRecords(t, harness, slices.Delete(records, 2, 3)...)
}

// fillStore puts records until the first error, which must be ErrFull.
func (harness *harness) fillStore(kind blobstore.Kind) (records []blobstore.Record) {
	for {
		record := storetest.NewRecord(len(records), kind, 5000)
		if err := harness.Put([]blobstore.Record{record})[0]; err != nil {
			storetest.ExpectError(harness.t, err, blobstore.ErrFull)
			return records
		}
		records = append(records, record)
	}
}

func TestLimitOverflowsThenRefuses(t *testing.T) {
	const limitBytes = 1 << 20
	harness := newMemoryHarness(t, func(options *diskstore.Options) {
		options.FastLimitBytes, options.CapacityLimitBytes = limitBytes, limitBytes
	})
	records := harness.fillStore(blobstore.KindReplica)
	fast, capacity := harness.GetUsage().Fast, harness.GetUsage().Capacity
	// The capacity volume is full once it has just the space for the fragments of all replicas, which take half their bytes.
	demotionBytes := (fast.AllocatedBytes + capacity.AllocatedBytes) / 2
	for name, usedBytes := range map[string]int64{"fast": fast.AllocatedBytes, "capacity": capacity.AllocatedBytes + demotionBytes} {
		if usedBytes < limitBytes*9/10 || usedBytes > limitBytes || fast.LimitBytes != limitBytes || capacity.LimitBytes != limitBytes {
			t.Fatalf("class=%s usedBytes=%d limitBytes=%d usage=%+v", name, usedBytes, limitBytes, harness.GetUsage())
		}
	}
	_, err := harness.StageReplica(blobstore.StageOptions{})
	storetest.ExpectError(t, err, blobstore.ErrFull)
	storetest.PutRecords(t, harness, records[0], storetest.NewRecord(0, blobstore.KindCommitMarker, 0), storetest.NewRecord(1, blobstore.KindTombstone, 0))

	var kept, dropped []blobstore.Record
	for pair := range slices.Chunk(records[2:], 2) {
		kept, dropped = append(kept, pair[0]), append(dropped, pair[1:]...)
	}
	harness.expectSuccess(errors.Join(harness.Drop(storetest.ListKeys(dropped)), harness.ReclaimSpace()))
	storetest.ExpectRecords(t, harness, kept...)
	storetest.PutRecords(t, harness, dropped[:len(dropped)*8/10]...)
}

func TestFileSystemReserve(t *testing.T) {
	harness, records := newMemoryHarness(t), storetest.NewRecords(0, 2, blobstore.KindFragment, 100)
	storetest.PutRecords(t, harness, records[0])
	harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 800 << 20})
	storetest.ExpectError(t, harness.Put(records[1:])[0], blobstore.ErrFull)
	storetest.PutRecords(t, harness, storetest.NewRecord(5, blobstore.KindTombstone, 0))
	harness.expectSuccess(harness.Drop(storetest.ListKeys(records)))
}

func TestGrownFileSystemAcceptsRecords(t *testing.T) {
	const oldBytes, newBytes = 1 << 20, 8 << 20
	harness := newMemoryHarness(t)
	harness.restartWith(func() { harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: oldBytes, AvailBytes: oldBytes}) })
	storedCount := len(harness.fillStore(blobstore.KindFragment))
	harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: newBytes, AvailBytes: newBytes - oldBytes})
	storetest.PutRecords(t, harness, storetest.NewRecords(storedCount, storedCount, blobstore.KindFragment, 5000)...)
	if limitBytes := harness.GetUsage().Capacity.LimitBytes; limitBytes != newBytes {
		t.Errorf("limitBytes=%d, expected %d", limitBytes, newBytes)
	}
}

func TestCompactionOnFullDiskKeepsOldSegment(t *testing.T) {
	var isFull atomic.Bool
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if isFull.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	records := storetest.NewRecords(0, 10, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, harness, records...)
	harness.expectSuccess(errors.Join(harness.WriteCheckpoints(), harness.Drop(storetest.ListKeys(records[5:]))))
	isFull.Store(true)
	storetest.ExpectError(t, harness.ReclaimSpace(), blobstore.ErrFull)
	storetest.ExpectError(t, harness.Put(records[5:6])[0], blobstore.ErrFull)
	harness.restartWith(func() {})
	storetest.ExpectRecords(t, harness, records[:5]...)

	isFull.Store(false)
	harness.expectSuccess(harness.ReclaimSpace())
	if usage := harness.GetUsage().Capacity; usage.AllocatedBytes != usage.LiveBytes || usage.FailedVolumeCount != 0 {
		t.Errorf("usage=%+v, expected no garbage", usage)
	}
	storetest.ExpectRecords(t, harness, records[:5]...)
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

func (fileSystem partialWriteFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fileSystem.FS.Create(name, category)
	return partialWriteFile{file, fileSystem.isFull}, err
}

func (file partialWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	if file.isFull.Load() {
		_, err := file.File.WriteAt(data[:len(data)-1], offset)
		return 0, errors.Join(err, syscall.ENOSPC)
	}
	return file.File.WriteAt(data, offset)
}

func TestRefusedDropDoesNotReturnAtReplay(t *testing.T) {
	var isFull atomic.Bool
	harness := newDiskHarness(t, func(options *diskstore.Options) { options.FileSystem = partialWriteFileSystem{vfs.Default, &isFull} })
	records := storetest.NewRecords(0, 2, blobstore.KindFragment, 100)
	storetest.PutRecords(t, harness, records...)
	isFull.Store(true)
	storetest.ExpectError(t, harness.Drop(storetest.ListKeys(records)), blobstore.ErrFull)
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(harness.removeIndexes)
	storetest.ExpectRecords(t, harness, records...)
}

func TestStagedReplicaIsWrittenOnce(t *testing.T) {
	var blobWriteCount atomic.Int64
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".blob") {
			blobWriteCount.Add(1)
		}
		return nil
	}))
	harness.expectSuccess(storetest.StageRecord(harness, storetest.NewLargeReplica(1, 3*videoid.ChunkBytes)))
	_, err := storetest.StageContent(harness, make([]byte, 10)) // A crash interrupts this one.
	harness.expectSuccess(err)
	harness.restartFrom(harness.cloneCrashImage(100, 0))
	segmentBytes := len(harness.readFile(harness.listFiles("/data/fast", ".segment")[0]))
	if blobs := harness.listFiles("/data/fast", ".blob"); blobWriteCount.Load() != 4 || segmentBytes != diskstore.HeaderBytes || len(blobs) != 1 {
		t.Errorf("blobWriteCount=%d segmentBytes=%d blobs=%v", blobWriteCount.Load(), segmentBytes, blobs)
	}
}

func TestStagedReplicaOverflowsMidway(t *testing.T) {
	harness := newMemoryHarness(t, func(options *diskstore.Options) { options.FastLimitBytes = 3 * videoid.ChunkBytes })
	record := storetest.NewLargeReplica(1, 4*videoid.ChunkBytes+5000)
	harness.expectSuccess(storetest.StageRecord(harness, record))
	storetest.ExpectRecords(t, harness, record)
	if usage, blobs := harness.GetUsage(), harness.listFiles("/data/fast", ".blob"); usage.Fast.AllocatedBytes != 0 || len(blobs) != 0 {
		t.Errorf("usage=%+v blobs=%v, expected an empty fast volume", usage, blobs)
	}
}

func TestOpenFilesAreBounded(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	harness := newDiskHarness(t, func(options *diskstore.Options) { options.FastDirectories = nil })
	records := storetest.NewRecords(0, diskstore.MaxOpenFileCount+50, blobstore.KindReplica, 10)
	for _, record := range records {
		harness.expectSuccess(storetest.StageRecord(harness, record))
	}
	storetest.ExpectRecords(t, harness, records...)
	openCount := 0
	for _, descriptor := range harness.listFiles("/proc/self/fd", "") {
		if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, harness.options.CapacityDirectories[0]) && strings.HasSuffix(target, ".blob") {
			openCount++
		}
	}
	if openCount != diskstore.MaxOpenFileCount {
		t.Errorf("actualOpenCount=%d expectedOpenCount=%d", openCount, diskstore.MaxOpenFileCount)
	}
}

// TestReadsDuringReclamation expects no error and no loss while records move and their old bytes are freed.
func TestReadsDuringReclamation(t *testing.T) {
	t.Parallel()
	harness := newDiskHarness(t, func(options *diskstore.Options) {
		options.OnLoss = func(keys []blobstore.Key) { t.Errorf("lostKeyCount=%d", len(keys)) }
	})
	stable := append(storetest.NewRecords(0, 5, blobstore.KindFragment, 550), storetest.NewRecord(5, blobstore.KindFragment, 70_000))
	storetest.PutRecords(t, harness, stable...)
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
			if data, readErr := storetest.ReadRange(harness, record.Key, 0, 0, -1); !bytes.Equal(data, record.Payload) {
				err = errors.Join(err, readErr, errors.New("wrong bytes"))
			}
		}
		return err
	})
	churn := storetest.NewRecords(10, 4, blobstore.KindFragment, 9000)
	repeat(func() error {
		return errors.Join(errors.Join(harness.Put(churn)...), harness.Drop(storetest.ListKeys(churn)))
	})
	testsupport.WaitUntil(t, time.Minute, "the records have moved five times", func() bool {
		harness.expectSuccess(harness.ReclaimSpace())
		path, _ := harness.LocateRecord(stable[0].Key)
		return path >= harness.options.CapacityDirectories[0]+"/0000000006"
	})
}
