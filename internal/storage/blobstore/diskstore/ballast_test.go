package diskstore_test

import (
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/platform/diskfault"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// newFillableHarness returns a store without maintenance, and a function that takes the free space of its disks.
func newFillableHarness(t *testing.T) (*harness, func()) {
	t.Helper()
	controlPath := t.TempDir() + "/control"
	testsupport.RequireSuccess(t, os.WriteFile(controlPath, nil, 0o600))
	control, err := diskfault.OpenControl(controlPath)
	testsupport.RequireSuccess(t, err)
	t.Cleanup(func() { testsupport.RequireSuccess(t, control.Close()) })
	harness := newDiskHarness(t, func(options *diskstore.Options) {
		directories := []string{options.FastDirectories[0], options.CapacityDirectories[0]}
		options.WrapFileSystem = func(base vfs.FS) vfs.FS { return control.WrapFileSystem(base, directories) }
	})
	harness.StopMaintenance()
	return harness, func() {
		for diskIndex := range harness.listDirectories() {
			control.SetFault(diskIndex, diskfault.Fault{Kind: diskfault.KindFull})
		}
	}
}

// The free space holds the first step of the compaction, which is 512 records, but not the second.
func TestCompactionThatCannotFinishLeavesSpaceForDeletes(t *testing.T) {
	t.Parallel()
	const freeBytes = 512 * 651
	harness, fillDisks := newFillableHarness(t)
	records := storetest.NewRecords(0, 1500, blobstore.KindFragment, 550)
	storetest.PutRecords(t, harness, records...)
	harness.expectSuccess(harness.Drop(storetest.ListKeys(records[1024:])))
	paddingPath := harness.options.CapacityDirectories[0] + "/padding"
	harness.expectSuccess(os.WriteFile(paddingPath, make([]byte, freeBytes), 0o600))
	fillDisks()
	harness.expectSuccess(harness.GetFileSystem().Remove(paddingPath))

	storetest.ExpectError(t, harness.ReclaimSpace(), blobstore.ErrFull)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 500, blobstore.KindTombstone, 0)...)
	storetest.ExpectRecords(t, harness, records[500:1024]...)
}

func TestBallastIsNotAllocatedFromLastFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCreated atomic.Bool
		harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
			isCreated.CompareAndSwap(false, op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "BALLAST"))
			return nil
		}))
		harness.restartWith(func() {}) // A new volume allocates its ballast when it opens, and any other in its first maintenance.
		isCreated.Store(false)
		for index, availableBytes := range []uint64{4096, 1 << 30} {
			harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: availableBytes})
			if time.Sleep(time.Minute + time.Millisecond); isCreated.Load() != (index > 0) {
				t.Errorf("availableBytes=%d isCreated=%t", availableBytes, isCreated.Load())
			}
		}
	})
}

func TestVolumeWithoutStateKeepsItsBallast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		harness := newDiskHarness(t)
		directory := harness.options.CapacityDirectories[0]
		storetest.PutRecords(t, harness, storetest.NewRecords(0, 9, blobstore.KindFragment, 1<<20)...)
		time.Sleep(10 * time.Second)
		harness.restartWith(func() { harness.expectSuccess(os.Remove(directory + "/STATE")) })
		if ballastBytes := measureAllocatedBytes(t, directory+"/BALLAST"); ballastBytes < 8192 {
			t.Errorf("ballastBytes=%d, expected at least 8192", ballastBytes)
		}
	})
}

// The CHECKPOINT of a large volume exceeds the free space that a checkpoint requires.
func TestCheckpointWithoutSpaceLeavesNoPartialFile(t *testing.T) {
	harness := newMemoryHarness(t, withInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, "CHECKPOINT.tmp") {
			return syscall.ENOSPC
		}
		return nil
	}))
	harness.StopMaintenance()
	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindFragment, 100))
	storetest.ExpectError(t, harness.WriteCheckpoints(), blobstore.ErrFull)
	if paths := harness.listFiles("/data/capacity", "CHECKPOINT.tmp"); len(paths) > 0 {
		t.Fatalf("paths=%v keep the last free space from tombstones", paths)
	}
}
