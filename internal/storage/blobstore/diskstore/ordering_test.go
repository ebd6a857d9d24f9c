package diskstore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// smallOrderedBytes is the least mean size of the fragments that a volume orders.
const smallOrderedBytes = 64 << 10

// newBucketFragments returns fragments of one inventory bucket, in the order of their uploads.
func newBucketFragments(group uint32, count, payloadBytes int) []blobstore.Record {
	records := storetest.NewRecords(int(group)*count, count, blobstore.KindFragment, payloadBytes)
	for index := range records {
		fields := videoid.Fields{Group: group, Key: records[index].ID.GetKey(), SizeBytes: 1, CreatedAt: time.Unix(int64(index), 0)}
		fields.Key[0] = 0
		records[index].ID = videotest.NewSigner().Issue(fields)
	}
	return records
}

// putReversed leaves no fragment adjacent to its successor.
func putReversed(harness *harness, records []blobstore.Record) {
	reversed := slices.Clone(records)
	slices.Reverse(reversed)
	storetest.PutRecords(harness.t, harness, reversed...)
}

func (harness *harness) expectRunCount(records []blobstore.Record, expectedCount int) {
	harness.t.Helper()
	if actualCount := harness.CountRuns(storetest.ListKeys(records)); actualCount != expectedCount {
		harness.t.Fatalf("actualRunCount=%d expectedRunCount=%d", actualCount, expectedCount)
	}
}

func TestOrderingMakesEachBucketOneRun(t *testing.T) {
	t.Parallel()
	harness := newDiskHarness(t, diskstore.WithResidentLimit(1))
	harness.StopMaintenance()
	const payloadBytes = 500_000
	buckets := [][]blobstore.Record{newBucketFragments(0, 20, payloadBytes), newBucketFragments(1, 20, payloadBytes)}
	records := slices.Concat(buckets...)
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(records), func(left, right int) { records[left], records[right] = records[right], records[left] })
	storetest.PutRecords(t, harness, records...)
	harness.expectSuccess(errors.Join(harness.WriteCheckpoints(), harness.OrderLogs()))
	for _, bucket := range buckets {
		harness.expectRunCount(bucket, 1)
	}
	if allocatedBytes, maxBytes := measureAllocatedBytes(t, harness.options.CapacityDirectories[0]), int64(len(records)*payloadBytes*11/10); allocatedBytes > maxBytes {
		t.Errorf("allocatedBytes=%d maxBytes=%d: the old copies remain", allocatedBytes, maxBytes)
	}
	path, offset := harness.LocateRecord(records[0].Key)
	harness.restartWith(func() {})
	harness.StopMaintenance()
	harness.expectSuccess(harness.OrderLogs())
	if laterPath, laterOffset := harness.LocateRecord(records[0].Key); laterPath != path || laterOffset != offset {
		t.Errorf("an ordered fragment has moved: from=%s:%d to=%s:%d", path, offset, laterPath, laterOffset)
	}
	storetest.ExpectRecords(t, harness, records...)
}

func TestCompactionKeepsOrder(t *testing.T) {
	harness := newMemoryHarness(t)
	harness.StopMaintenance()
	records := newBucketFragments(0, 8, smallOrderedBytes)
	putReversed(harness, records)
	harness.expectSuccess(harness.OrderLogs())
	path, _ := harness.LocateRecord(records[0].Key)
	harness.expectSuccess(harness.ReclaimSpace())
	if laterPath, _ := harness.LocateRecord(records[0].Key); laterPath == path {
		t.Fatalf("path=%q was not compacted", path)
	}
	harness.expectRunCount(records, 1)
}

func TestOrderingSkipsSmallFragmentsAndNearlyFullVolumes(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		payloadBytes, expectedRunCount int
		freeBytes                      uint64
	}{{smallOrderedBytes, 1, 3 << 30}, {smallOrderedBytes / 2, 8, 3 << 30}, {smallOrderedBytes, 8, 2 << 30}} {
		harness := newMemoryHarness(t, func(options *diskstore.Options) {
			options.FileSystem = fixedUsageFileSystem{options.FileSystem, vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: testCase.freeBytes}}
		})
		harness.StopMaintenance()
		records := newBucketFragments(0, 8, testCase.payloadBytes)
		putReversed(harness, records)
		harness.expectSuccess(harness.OrderLogs())
		harness.expectRunCount(records, testCase.expectedRunCount)
	}
}

type fixedUsageFileSystem struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (fileSystem fixedUsageFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return fileSystem.usage, nil
}

func TestOrderingReportsCorruptFragmentAndMovesTheOthers(t *testing.T) {
	losses := make(chan []blobstore.Key, 1)
	harness := newMemoryHarness(t, func(options *diskstore.Options) { options.OnLoss = func(keys []blobstore.Key) { losses <- keys } })
	harness.StopMaintenance()
	records := newBucketFragments(0, 6, smallOrderedBytes)
	putReversed(harness, records)
	harness.flipByte(records[0].Key, diskstore.HeaderBytes)
	harness.expectSuccess(harness.OrderLogs())
	harness.expectRunCount(records[1:], 1)
	if keys := <-losses; !slices.Equal(keys, storetest.ListKeys(records[:1])) {
		t.Errorf("lostKeyCount=%d, expected only the corrupt fragment", len(keys))
	}
	harness.expectMissing(records[0])
}

// The checkpoint has the erased source, and the replay skips its corrupt copy.
func TestRestartCountsNoErasedSourceOfOrderedFragment(t *testing.T) {
	harness := newMemoryHarness(t)
	harness.StopMaintenance()
	records := newBucketFragments(0, 4, smallOrderedBytes)
	putReversed(harness, records)
	harness.expectSuccess(errors.Join(harness.WriteCheckpoints(), harness.OrderLogs()))
	harness.flipByte(records[0].Key, diskstore.HeaderBytes)
	harness.crashAndRestart()
	if actualCount := harness.GetUsage().FragmentCount; actualCount != 3 {
		t.Errorf("actualFragmentCount=%d expectedFragmentCount=3", actualCount)
	}
}

// newUnorderedHarness has one bucket in two sealed segments. inject sees the writes that follow.
func newUnorderedHarness(t *testing.T, records []blobstore.Record, inject func(*harness, errorfs.Op) error) *harness {
	var armed atomic.Pointer[harness]
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if harness := armed.Load(); harness != nil && isWrite(op) {
			return inject(harness, op)
		}
		return nil
	}))
	for half := range slices.Chunk(records, len(records)/2) {
		putReversed(harness, half)
		harness.restartWith(func() {})
	}
	harness.StopMaintenance()
	harness.AssumeHardDisks()
	armed.Store(harness)
	return harness
}

// expectRecovery follows an interrupted ordering of records. A delete must then erase every copy.
func (harness *harness) expectRecovery(records []blobstore.Record) {
	harness.t.Helper()
	harness.StopMaintenance()
	storetest.ExpectRecords(harness.t, harness, records...)
	harness.expectSuccess(harness.OrderLogs())
	storetest.ExpectRecords(harness.t, harness, records...)
	if runCount := harness.CountRuns(storetest.ListKeys(records)); runCount > 3 {
		harness.t.Fatalf("runCount=%d maxRunCount=3", runCount)
	}
	storetest.PutRecords(harness.t, harness, blobstore.Record{Key: blobstore.Key{ID: records[0].ID, Kind: blobstore.KindTombstone}})
	harness.expectSuccess(harness.EraseDeadRecords())
	for _, path := range harness.listFiles(harness.options.CapacityDirectories[0], ".segment") {
		if strings.Contains(string(harness.readFile(path)), string(records[0].Payload[:64])) {
			harness.t.Fatalf("path=%q has bytes of the deleted video", path)
		}
	}
}

func TestCrashAtEveryWriteOfOrdering(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		records := newBucketFragments(0, 4, smallOrderedBytes)
		var mutex sync.Mutex
		var images []*vfs.MemFS
		isRecording := true
		harness := newUnorderedHarness(t, records, func(harness *harness, _ errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, unsyncedPercent := range []int{0, 50, 100} {
				if isRecording {
					images = append(images, harness.cloneCrashImage(unsyncedPercent, uint64(len(images))))
				}
			}
			return nil
		})
		harness.expectSuccess(errors.Join(harness.OrderLogs(), harness.ReclaimSpace()))
		harness.expectRunCount(records, 1)
		mutex.Lock()
		isRecording = false
		mutex.Unlock()
		if len(images) < 60 {
			t.Fatalf("imageCount=%d: the ordering has too few crash points", len(images))
		}
		for index := 0; index < len(images); index += getSampleStride() {
			harness.restartFrom(images[index])
			if index%2 == 1 {
				harness.restartWith(harness.removeIndexes)
			}
			harness.expectRecovery(records)
		}
	})
}

// TestErrorAtEveryWriteOfOrdering fails all writes from one on, as a full or dead disk does.
func TestErrorAtEveryWriteOfOrdering(t *testing.T) {
	t.Parallel()
	records := newBucketFragments(0, 4, smallOrderedBytes)
	for _, injectedErr := range []error{syscall.ENOSPC, syscall.EIO} {
		for failingIndex, isReached := int64(1), true; isReached; failingIndex += int64(getSampleStride()) {
			synctest.Test(t, func(t *testing.T) {
				var writeCount atomic.Int64
				harness := newUnorderedHarness(t, records, func(_ *harness, op errorfs.Op) error {
					if op.Kind != errorfs.OpFileClose && strings.HasSuffix(op.Path, ".segment") && writeCount.Add(1) >= failingIndex {
						return fmt.Errorf("path=%q: %w", op.Path, injectedErr)
					}
					return nil
				})
				err := harness.OrderLogs()
				if isReached = writeCount.Load() >= failingIndex; !isReached {
					harness.expectSuccess(err)
				}
				harness.crashAndRestart()
				harness.expectRecovery(records)
			})
		}
	}
}

// TestOrderingContinuesAfterFullDisk uses real files, because only those can be truncated after a refused write.
func TestOrderingContinuesAfterFullDisk(t *testing.T) {
	t.Parallel()
	records := newBucketFragments(0, 4, smallOrderedBytes)
	for failingIndex, isReached := int64(1), true; isReached; failingIndex++ {
		var remainingCount atomic.Int64
		var isFull atomic.Bool
		harness := newDiskHarness(t, withInjector(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".segment") {
				if remainingCount.Add(-1) == 0 || isFull.Load() {
					isFull.Store(true)
					return syscall.ENOSPC
				}
			}
			return nil
		}))
		harness.StopMaintenance()
		putReversed(harness, records)
		remainingCount.Store(failingIndex)
		if err := harness.OrderLogs(); err != nil {
			storetest.ExpectError(t, err, blobstore.ErrFull)
		}
		remainingCount.Store(0)
		isReached = isFull.Swap(false)
		storetest.ExpectRecords(t, harness, records...)
		harness.restartWith(func() {})
		harness.expectRecovery(records)
	}
}

func TestOnlyHardDiskOrdersItsLogInTheBackground(t *testing.T) {
	for isHardDisk, expectedRunCount := range map[bool]int{true: 1, false: 8} {
		synctest.Test(t, func(t *testing.T) {
			harness := newMemoryHarness(t)
			records := newBucketFragments(1, 8, smallOrderedBytes)
			putReversed(harness, records)
			time.Sleep(10 * time.Minute) // The volume has no further maintenance.
			if isHardDisk {
				harness.AssumeHardDisks()
			}
			var probes sync.WaitGroup
			probes.Go(harness.RunProbes)
			time.Sleep(time.Minute)
			actualRunCount := harness.CountRuns(storetest.ListKeys(records))
			harness.expectSuccess(harness.Close())
			if probes.Wait(); actualRunCount != expectedRunCount {
				t.Errorf("isHardDisk=%t actualRunCount=%d expectedRunCount=%d", isHardDisk, actualRunCount, expectedRunCount)
			}
		})
	}
}

// The test calls the steps itself, because a wait for the mutex of the maintenance would stop the simulated time.
func TestOrderingLeavesBusyDiskToRepair(t *testing.T) {
	runOnTimedDisk(t, hardDiskLatency, func(t *testing.T, timed *timedHarness) {
		timed.StopMaintenance()
		time.Sleep(2 * time.Minute) // The disk no longer expects views.
		var buckets [][]blobstore.Record
		for group := range uint32(8) {
			buckets = append(buckets, newBucketFragments(group+1, 4, 2*smallOrderedBytes))
		}
		putReversed(timed.harness, slices.Concat(buckets...))
		var isDone atomic.Bool
		defer isDone.Store(true)
		timed.callers.Go(func() {
			for ; !isDone.Load(); time.Sleep(hardDiskLatency) {
				if err := timed.OrderLogsIfDue(); err != nil {
					t.Error(err)
				}
			}
		})
		readUntilOrdered := func(bucket []blobstore.Record) (readTime time.Duration) {
			for ; timed.CountRuns(storetest.ListKeys(bucket)) > 1 && readTime < time.Minute; readTime += hardDiskLatency {
				timed.expectSuccess(timed.readFragment(diskqueue.ClassRepair))
			}
			return readTime
		}
		readUntilOrdered(buckets[0])
		startedAt := time.Now()
		readTime := readUntilOrdered(buckets[len(buckets)-1])
		if elapsed := time.Since(startedAt); readTime < elapsed*85/100 || readTime >= time.Minute {
			t.Errorf("readTime=%s elapsed=%s, expected 85%% of the time for reads, and an end within a minute", readTime, elapsed)
		}
	})
}
