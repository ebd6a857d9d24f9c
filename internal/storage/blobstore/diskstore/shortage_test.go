package diskstore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
)

func needsDescriptor(op errorfs.Op) bool {
	return strings.HasPrefix(op.Path, "/data/capacity") &&
		(op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpOpenDir || op.Kind == errorfs.OpList || op.Kind == errorfs.OpLock)
}

// The shortage starts at each operation of the first checkpoint after a restart in turn, and lasts for three.
func TestDescriptorShortageFailsNoVolume(t *testing.T) {
	t.Parallel()
	const shortageCount = 3
	records := storetest.NewRecords(0, 2, blobstore.KindFragment, 100)
	for firstIndex, isReached := int64(0), true; isReached; firstIndex++ {
		var remainingCount atomic.Int64
		harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
			if !needsDescriptor(op) {
				return nil
			}
			if count := remainingCount.Add(-1); count >= 0 && count < shortageCount {
				return syscall.EMFILE
			}
			return nil
		}))
		storetest.PutRecords(t, harness, records[0])
		harness.restartWith(func() {})
		storetest.PutRecords(t, harness, records[1])
		remainingCount.Store(firstIndex + shortageCount)
		_ = harness.WriteCheckpoints() // The shortage may fail it.
		isReached = remainingCount.Swap(0) < shortageCount
		harness.expectFailedVolumeCount(0)
		harness.expectSuccess(harness.WriteCheckpoints())
		harness.crashAndRestart()
		storetest.ExpectRecords(t, harness, records...)
		harness.expectSuccess(harness.Close())
	}
}

func TestVolumeReturnsAfterShortage(t *testing.T) {
	t.Parallel()
	isManifest := func(op errorfs.Op) bool { return strings.Contains(op.Path, "/MANIFEST") }
	for name, shortage := range map[string]struct {
		isAffected func(errorfs.Op) bool
		err        error
		isAtStart  bool
	}{
		"write of the MANIFEST": {func(op errorfs.Op) bool { return isManifest(op) && op.Kind == errorfs.OpFileWrite }, syscall.ENOSPC, false},
		"fsync of the MANIFEST": {func(op errorfs.Op) bool { return isManifest(op) && op.Kind == errorfs.OpFileSync }, syscall.ENOSPC, false},
		"start":                 {needsDescriptor, syscall.ENFILE, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isShort atomic.Bool
			harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
				if isShort.Load() && shortage.isAffected(op) {
					return shortage.err
				}
				return nil
			}))
			records := storetest.NewRecords(0, 3, blobstore.KindFragment, 100)
			storetest.PutRecords(t, harness, records[0])
			harness.expectSuccess(harness.WriteCheckpoints())
			storetest.PutRecords(t, harness, records[1])
			if shortage.isAtStart {
				harness.restartWith(func() { isShort.Store(true) })
				harness.expectFailedVolumeCount(1)
			} else {
				isShort.Store(true)
				storetest.ExpectError(t, harness.WriteCheckpoints(), blobstore.ErrUnavailable)
			}
			isShort.Store(false)
			harness.waitUntilFailedCount(t, 0)
			storetest.PutRecords(t, harness, records[2])
			harness.expectSuccess(harness.WriteCheckpoints())
			harness.crashAndRestart()
			storetest.ExpectRecords(t, harness, records...)
		})
	}
}

// After a failed fsync, ext4 returns EIO for every page of that write until a remount.
func TestUnreadableFailedWriteFailsNoVolume(t *testing.T) {
	t.Parallel()
	const failedBytes = 8 << 20
	const earlierBytes = diskmodel.SectorBytes - diskstore.HeaderBytes - 4 // With its checksum, the record fills one sector.
	disk, earlier := diskmodel.New(), storetest.NewRecord(0, blobstore.KindFragment, earlierBytes)
	harness := newModelHarness(t, disk)
	storetest.PutRecords(t, harness, earlier)
	harness.expectSuccess(harness.WriteCheckpoints())
	storetest.PutRecords(t, harness, storetest.NewRecord(1, blobstore.KindFragment, failedBytes))
	path, _ := harness.LocateRecord(earlier.Key)
	image := disk.CloneAfterPowerLoss()
	for offset := int64(diskmodel.SectorBytes); offset < failedBytes; offset += diskmodel.SectorBytes {
		image.AddBadSector(path, offset)
	}
	harness = newModelHarness(t, image)
	harness.expectSuccess(harness.ReclaimSpace())
	harness.expectFailedVolumeCount(0)
	storetest.ExpectRecords(t, harness, earlier)
}

func TestBadSectorAtEndOfActiveSegmentFailsNoVolume(t *testing.T) {
	disk, records := diskmodel.New(), storetest.NewRecords(0, 3, blobstore.KindFragment, 5000)
	harness := newModelHarness(t, disk)
	storetest.PutRecords(t, harness, records[:2]...)
	path, offset := harness.LocateRecord(records[1].Key)
	disk.AddBadSector(path, offset+5000)
	storetest.PutRecords(t, harness, records[2])
	harness.expectSuccess(harness.ReclaimSpace())
	storetest.ExpectRecords(t, harness, records[0], records[2])
	harness.expectMissing(records[1])
}
