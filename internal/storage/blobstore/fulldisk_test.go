package blobstore_test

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
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func withLimits(fastBytes, capacityBytes int64) func(*blobstore.Options) {
	return func(options *blobstore.Options) {
		options.FastLimitBytes, options.CapacityLimitBytes = fastBytes, capacityBytes
	}
}

// waitForPut repeats a Put until the store's own maintenance has made space for it.
func (h *harness) waitForPut(t *testing.T, record blobstore.Record) {
	t.Helper()
	testsupport.WaitUntil(t, time.Minute, "the record is accepted", func() bool { return h.Put([]blobstore.Record{record})[0] == nil })
}

func TestOverflowLeavesSpaceForDemotion(t *testing.T) {
	h := newMemoryHarness(t, withLimits(1<<20, 4<<20))
	replicas := h.fillStore(blobstore.KindReplica)
	storetest.PutRecords(t, h, storetest.NewRecords(0, len(replicas), blobstore.KindFragment, len(replicas[0].Payload)/2)...)
	if usage := h.GetUsage().Capacity; usage.AllocatedBytes > usage.LimitBytes {
		t.Errorf("usage=%+v exceeds the limit", usage)
	}
}

func TestSharedFileSystemLeavesSpaceForDemotion(t *testing.T) {
	const totalBytes, reserveBytes, recordBytes = 16 << 20, 1 << 20, 100_000
	h := newMemoryHarness(t)
	storetest.PutRecords(t, h, storetest.NewRecords(0, 10, blobstore.KindReplica, recordBytes)...)
	h.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: reserveBytes + 5*recordBytes})
	storetest.ExpectError(t, h.Put(storetest.NewRecords(10, 1, blobstore.KindReplica, recordBytes))[0], blobstore.ErrFull)
	storetest.PutRecords(t, h, storetest.NewRecords(0, 10, blobstore.KindFragment, recordBytes/2)...)
}

// TestOverflowReturnsToFastVolume starts with a capacity volume that replicas have filled, as in release 0.1.0.
func TestOverflowReturnsToFastVolume(t *testing.T) {
	t.Parallel()
	h := newMemoryHarness(t, withLimits(1, 0))
	replicas := append(storetest.NewRecords(0, 10, blobstore.KindReplica, 70_000), storetest.NewLargeReplica(10, 300_000))
	storetest.PutRecords(t, h, replicas[:10]...)
	h.expectSuccess(storetest.StageRecord(h, replicas[10]))
	h.restartWith(func() { withLimits(1, 1<<20)(&h.options) })
	h.waitForPut(t, storetest.NewRecord(0, blobstore.KindFragment, 5000)) // It fits into the reserve.
	fragment := storetest.NewRecord(1, blobstore.KindFragment, 300_000)
	storetest.ExpectError(t, h.Put([]blobstore.Record{fragment})[0], blobstore.ErrFull)

	h.restartWith(func() { withLimits(4<<20, 1<<20)(&h.options) })
	h.waitForPut(t, fragment)
	h.crashAndRestart()
	storetest.ExpectRecords(t, h, replicas...)
	if usage := h.GetUsage(); usage.ReplicaCount != int64(len(replicas)) {
		t.Errorf("usage=%+v expectedReplicaCount=%d", usage, len(replicas))
	}
}

func TestReplicaDeletedDuringItsReturnStaysDeleted(t *testing.T) {
	t.Parallel()
	isCopied, isDeleted := make(chan struct{}), make(chan struct{})
	h := newMemoryHarness(t, withLimits(1, 0), withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".blob") {
			close(isCopied)
			<-isDeleted
		}
		return nil
	}))
	replica := storetest.NewRecord(0, blobstore.KindReplica, 70_000)
	storetest.PutRecords(t, h, replica)
	h.restartWith(func() { withLimits(0, 1)(&h.options) })
	<-isCopied
	errs := h.Put(storetest.NewRecords(0, 1, blobstore.KindTombstone, 0))
	close(isDeleted)
	h.expectSuccess(errors.Join(errs[0], h.ReclaimSpace()))
	storetest.ExpectError(t, h.Verify(replica.Key), blobstore.ErrDeleted)
	if blobs := h.listFiles("/data/fast", ".blob"); len(blobs) > 0 {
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
		h := newMemoryHarness(t)
		storetest.PutRecords(t, h, storetest.NewRecord(0, blobstore.KindReplica, 2*reserveBytes))
		h.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: reserveBytes})
		var stored []blobstore.Key
		testsupport.WaitUntil(t, time.Minute, "a fragment is accepted", func() bool {
			for index, err := range h.Put(fragments) {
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
	h, records := newMemoryHarness(t), storetest.NewRecords(0, 30, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, h, records...)
	h.restartWith(func() { withLimits(1, 1)(&h.options) })
	h.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20})
	storetest.PutRecords(t, h, storetest.NewRecord(0, blobstore.KindMark, 0), storetest.NewRecord(1, blobstore.KindTombstone, 0))
}

// TestExceededQuota refuses every allocation, unseen by statfs, until the ballast is unlinked.
func TestExceededQuota(t *testing.T) {
	t.Parallel()
	var isExceeded, isBallastFreed atomic.Bool
	h := newMemoryHarness(t, func(options *blobstore.Options) { options.FastDirectories = nil }, withInjector(func(op errorfs.Op) error {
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
	storetest.PutRecords(t, h, records[:3]...)
	testsupport.WaitUntil(t, time.Minute, "the ballast exists", func() bool { return len(h.listFiles("/data/capacity", "BALLAST")) == 1 })
	h.restartWith(func() { isExceeded.Store(true) })

	storetest.PutRecords(t, h, storetest.NewRecord(0, blobstore.KindTombstone, 0), storetest.NewRecord(1, blobstore.KindMark, 0))
	h.expectSuccess(h.Drop(storetest.ListKeys(records[2:3])))
	storetest.ExpectRecords(t, h, records[1])
	storetest.ExpectError(t, h.Put(records[3:])[0], blobstore.ErrFull)
	if usage := h.GetUsage().Capacity; usage.AvailableBytes != 0 || usage.FailedVolumeCount != 0 {
		t.Errorf("usage=%+v, expected a full volume that has not failed", usage)
	}
	isExceeded.Store(false)
	h.waitForPut(t, records[3])
}

func TestSyncWithoutSpaceFailsNoVolume(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	h := newDiskHarness(t, withInjector(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	}))
	records := storetest.NewRecords(0, 4, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, h, records[:2]...)
	isFull.Store(true)
	storetest.ExpectError(t, errors.Join(h.Put(records[2:])...), blobstore.ErrFull)
	storetest.ExpectError(t, h.Drop(storetest.ListKeys(records[:1])), blobstore.ErrFull)
	storetest.ExpectError(t, h.Put(records[:1])[0], blobstore.ErrFull) // A refused record could still return in a crash.
	storetest.ExpectRecords(t, h, records[:2]...)

	isFull.Store(false)
	h.waitForPut(t, records[2])
	h.restartWith(h.removeIndexes)
	storetest.ExpectRecords(t, h, records[:3]...)
	h.expectMissing(records[3])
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
			h, records := newMemoryHarness(t), storetest.NewRecords(0, 3, blobstore.KindFragment, 100)
			storetest.PutRecords(t, h, records...)
			image := h.cloneCrashImage(0, 0)
			h.restartWith(func() {
				h.options.FileSystem = image
				ballast, err := image.Create(ballastPath, vfs.WriteCategoryUnspecified)
				h.expectSuccess(errors.Join(err, ballast.Close()))
				injectFullDisk(&h.options)
				isFull.Store(true)
			})
			h.expectSuccess(h.WriteCheckpoints())
			storetest.ExpectRecords(t, h, records...)
			if !wasRefused.Load() {
				t.Fatal("no operation lacked space")
			}
		})
	}
}

func TestFailedVolumeIsOverdueForErasure(t *testing.T) {
	t.Parallel()
	h := newMemoryHarness(t, func(options *blobstore.Options) { options.EraseWithin = time.Millisecond })
	if overdueCount := h.CountOverdueVolumes(); overdueCount != 0 {
		t.Fatalf("overdueCount=%d expectedCount=0", overdueCount)
	}
	h.restartWith(func() { h.expectSuccess(h.memory.Remove("/data/fast/IDENTITY")) })
	testsupport.WaitUntil(t, time.Minute, "the failed volume is overdue", func() bool { return h.CountOverdueVolumes() == 1 })
}
