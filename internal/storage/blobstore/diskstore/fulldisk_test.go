package diskstore_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func withLimits(fastBytes, capacityBytes int64) func(*diskstore.Options) {
	return func(options *diskstore.Options) {
		options.FastLimitBytes, options.CapacityLimitBytes = fastBytes, capacityBytes
	}
}

// waitForPut repeats a Put until the store's own maintenance has made space for it.
func (harness *harness) waitForPut(t *testing.T, record blobstore.Record) {
	t.Helper()
	testsupport.WaitUntil(t, time.Minute, "the record is accepted", func() bool { return harness.Put([]blobstore.Record{record})[0] == nil })
}

func TestOverflowLeavesSpaceForDemotion(t *testing.T) {
	harness := newMemoryHarness(t, withLimits(1<<20, 4<<20))
	replicas := harness.fillStore(blobstore.KindReplica)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, len(replicas), blobstore.KindFragment, len(replicas[0].Payload)/2)...)
	if usage := harness.GetUsage().Capacity; usage.AllocatedBytes > usage.LimitBytes {
		t.Errorf("usage=%+v exceeds the limit", usage)
	}
}

func TestSharedFileSystemLeavesSpaceForDemotion(t *testing.T) {
	const totalBytes, reserveBytes, recordBytes = 16 << 20, 1 << 20, 100_000
	harness := newMemoryHarness(t)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 10, blobstore.KindReplica, recordBytes)...)
	harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: reserveBytes + 5*recordBytes})
	storetest.ExpectError(t, harness.Put(storetest.NewRecords(10, 1, blobstore.KindReplica, recordBytes))[0], blobstore.ErrFull)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 10, blobstore.KindFragment, recordBytes/2)...)
}

// TestOverflowReturnsToFastVolume starts with a capacity volume that replicas have filled, as in release 0.1.0.
func TestOverflowReturnsToFastVolume(t *testing.T) {
	t.Parallel()
	harness := newMemoryHarness(t, withLimits(1, 0))
	replicas := append(storetest.NewRecords(0, 10, blobstore.KindReplica, 70_000), storetest.NewLargeReplica(10, 300_000))
	storetest.PutRecords(t, harness, replicas[:10]...)
	harness.expectSuccess(storetest.StageRecord(harness, replicas[10]))
	harness.restartWith(func() { withLimits(1, 1<<20)(&harness.options) })
	harness.waitForPut(t, storetest.NewRecord(0, blobstore.KindFragment, 5000)) // It fits into the reserve.
	fragment := storetest.NewRecord(1, blobstore.KindFragment, 300_000)
	storetest.ExpectError(t, harness.Put([]blobstore.Record{fragment})[0], blobstore.ErrFull)

	harness.restartWith(func() { withLimits(4<<20, 1<<20)(&harness.options) })
	harness.waitForPut(t, fragment)
	harness.crashAndRestart()
	storetest.ExpectRecords(t, harness, replicas...)
	if usage := harness.GetUsage(); usage.ReplicaCount != int64(len(replicas)) {
		t.Errorf("usage=%+v expectedReplicaCount=%d", usage, len(replicas))
	}
}

func TestReplicaDeletedDuringItsReturnStaysDeleted(t *testing.T) {
	t.Parallel()
	isCopied, isDeleted := make(chan struct{}), make(chan struct{})
	harness := newMemoryHarness(t, withLimits(1, 0), withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".blob") {
			close(isCopied)
			<-isDeleted
		}
		return nil
	}))
	replica := storetest.NewRecord(0, blobstore.KindReplica, 70_000)
	storetest.PutRecords(t, harness, replica)
	harness.restartWith(func() { withLimits(0, 1)(&harness.options) })
	<-isCopied
	errs := harness.Put(storetest.NewRecords(0, 1, blobstore.KindTombstone, 0))
	close(isDeleted)
	harness.expectSuccess(errors.Join(errs[0], harness.ReclaimSpace()))
	storetest.ExpectError(t, harness.Verify(replica.Key), blobstore.ErrDeleted)
	if blobs := harness.listFiles("/data/fast", ".blob"); len(blobs) > 0 {
		t.Errorf("blobs=%v, expected none", blobs)
	}
}

// TestHoldersGrantReserveToSameVideo offers two full holders the same fragments in opposite orders.
func TestHoldersGrantReserveToSameVideo(t *testing.T) {
	t.Parallel()
	const totalBytes, reserveBytes = 16 << 20, 1 << 20
	fragments := storetest.NewRecords(10, 5, blobstore.KindFragment, reserveBytes/2)
	var granted [][]blobstore.Key
	for range 2 {
		harness := newMemoryHarness(t)
		storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindReplica, 2*reserveBytes))
		harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: reserveBytes})
		var stored []blobstore.Key
		testsupport.WaitUntil(t, time.Minute, "a fragment is accepted", func() bool {
			for index, err := range harness.Put(fragments) {
				if err == nil {
					stored = append(stored, fragments[index].Key)
				}
			}
			return len(stored) > 0
		})
		granted = append(granted, stored)
		slices.Reverse(fragments)
	}
	if len(granted[0]) != 1 || !slices.Equal(granted[0], granted[1]) {
		t.Errorf("granted=%v, expected the same single fragment", granted)
	}
}

func TestDeleteNeedsNoFreeSpaceWithinLimitOrReserve(t *testing.T) {
	harness, records := newMemoryHarness(t), storetest.NewRecords(0, 30, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(func() { withLimits(1, 1)(&harness.options) })
	harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20})
	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindCommitMarker, 0), storetest.NewRecord(1, blobstore.KindTombstone, 0))
}

// TestExceededQuota refuses every allocation, unseen by statfs, until the ballast is unlinked.
func TestExceededQuota(t *testing.T) {
	t.Parallel()
	var isExceeded, isBallastFreed atomic.Bool
	harness := newMemoryHarness(t, func(options *diskstore.Options) { options.FastDirectories = nil }, withInjector(func(op errorfs.Op) error {
		switch {
		case !isExceeded.Load():
		case op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, "/BALLAST"):
			isBallastFreed.Store(true)
		case op.Kind == errorfs.OpCreate && (!isBallastFreed.Load() || !strings.HasSuffix(op.Path, ".segment")):
			return syscall.EDQUOT
		}
		return nil
	}))
	records := storetest.NewRecords(0, 4, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, harness, records[:3]...)
	testsupport.WaitUntil(t, time.Minute, "the ballast exists", func() bool { return len(harness.listFiles("/data/capacity", "BALLAST")) == 1 })
	harness.restartWith(func() { isExceeded.Store(true) })

	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0), storetest.NewRecord(1, blobstore.KindCommitMarker, 0))
	harness.expectSuccess(harness.Drop(storetest.ListKeys(records[2:3])))
	storetest.ExpectRecords(t, harness, records[1])
	storetest.ExpectError(t, harness.Put(records[3:])[0], blobstore.ErrFull)
	if usage := harness.GetUsage().Capacity; usage.AvailableBytes != 0 || usage.FailedVolumeCount != 0 {
		t.Errorf("usage=%+v, expected a full volume that has not failed", usage)
	}
	isExceeded.Store(false)
	harness.waitForPut(t, records[3])
}

func TestSyncWithoutSpaceFailsNoVolume(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	harness := newDiskHarness(t, withInjector(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	}))
	records := storetest.NewRecords(0, 4, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, harness, records[:2]...)
	isFull.Store(true)
	storetest.ExpectError(t, errors.Join(harness.Put(records[2:])...), blobstore.ErrFull)
	storetest.ExpectError(t, harness.Drop(storetest.ListKeys(records[:1])), blobstore.ErrFull)
	storetest.ExpectError(t, harness.Put(records[:1])[0], blobstore.ErrFull) // A refused record could still return in a crash.
	storetest.ExpectRecords(t, harness, records[:2]...)

	isFull.Store(false)
	harness.waitForPut(t, records[2])
	harness.restartWith(harness.removeIndexes)
	storetest.ExpectRecords(t, harness, records[:3]...)
	harness.expectMissing(records[3])
}

func TestBallastCoversManifestWriteAndStartupSync(t *testing.T) {
	for name, needsSpace := range map[string]func(errorfs.Op) bool{
		"manifest write": func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "/MANIFEST")
		},
		"manifest creation":  func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "manifest") },
		"fsync at the start": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const ballastPath = "/data/capacity/BALLAST"
			var isFull, wasRefused atomic.Bool
			injectFullDisk := withInjector(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpRemove && op.Path == ballastPath {
					isFull.Store(false)
				} else if isFull.Load() && strings.HasPrefix(op.Path, "/data/capacity") && needsSpace(op) {
					wasRefused.Store(true)
					return syscall.ENOSPC
				}
				return nil
			})
			harness, records := newMemoryHarness(t), storetest.NewRecords(0, 3, blobstore.KindFragment, 100)
			storetest.PutRecords(t, harness, records...)
			image := harness.cloneCrashImage(0, 0)
			harness.restartWith(func() {
				harness.options.FileSystem = image
				ballast, err := image.Create(ballastPath, vfs.WriteCategoryUnspecified)
				harness.expectSuccess(errors.Join(err, ballast.Close()))
				injectFullDisk(&harness.options)
				isFull.Store(true)
			})
			harness.expectSuccess(harness.WriteCheckpoints())
			storetest.ExpectRecords(t, harness, records...)
			if !wasRefused.Load() {
				t.Fatal("no operation lacked space")
			}
		})
	}
}

func TestFailedVolumeIsOverdueForErasure(t *testing.T) {
	t.Parallel()
	harness := newMemoryHarness(t, func(options *diskstore.Options) { options.EraseWithin = time.Millisecond })
	if overdueCount := harness.CountOverdueVolumes(); overdueCount != 0 {
		t.Fatalf("overdueCount=%d expectedCount=0", overdueCount)
	}
	harness.restartWith(func() { harness.expectSuccess(harness.memory.Remove("/data/fast/IDENTITY")) })
	testsupport.WaitUntil(t, time.Minute, "the failed volume is overdue", func() bool { return harness.CountOverdueVolumes() == 1 })
}
