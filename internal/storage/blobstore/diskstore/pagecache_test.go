package diskstore_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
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

// processCrash ends a process at its fsync number syncIndex: that fsync fails or never starts, and no write follows.
type processCrash struct {
	syncIndex     int64
	isSyncFailure bool
	syncCount     atomic.Int64
}

func (crash *processCrash) hasCrashed() bool { return crash.syncCount.Load() >= crash.syncIndex }

// wrapFileSystem returns the view that the crashing process has of disk.
func (crash *processCrash) wrapFileSystem(disk *diskmodel.FileSystem) *errorfs.FS {
	var isSyncFailing atomic.Bool
	disk.InjectSyncError = func(string) error {
		if isSyncFailing.Swap(false) {
			return syscall.EIO
		}
		return nil
	}
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData; isSync && crash.syncCount.Add(1) == crash.syncIndex && crash.isSyncFailure {
			isSyncFailing.Store(true)
		} else if crash.hasCrashed() && isWrite(op) && op.Kind != errorfs.OpFileClose {
			return syscall.EIO
		}
		return nil
	}))
}

// forEachCrash runs test with a crash at each fsync in turn, until the test has too few fsyncs to crash.
func forEachCrash(t *testing.T, test func(*testing.T, *processCrash) (hasCrashed bool)) {
	for _, isSyncFailure := range []bool{false, true} {
		for syncIndex, hasCrashed := int64(1), true; hasCrashed; syncIndex += int64(getSampleStride()) {
			hasCrashed = false
			t.Run(fmt.Sprintf("isSyncFailure=%t,syncIndex=%d", isSyncFailure, syncIndex), func(t *testing.T) {
				hasCrashed = test(t, &processCrash{syncIndex: syncIndex, isSyncFailure: isSyncFailure})
			})
		}
	}
}

// TestRestartCountsOnlyDurableRecords crashes the process, which keeps the page cache, and cuts the power
// after the restart. That must lose nothing that the restarted store showed or acknowledged.
func TestRestartCountsOnlyDurableRecords(t *testing.T) {
	t.Parallel()
	steps, keys := buildWorkload()
	steps = slices.Insert(steps, 1, func(store blobstore.Store) error { return store.SetValue("name", []byte("value")) })
	models := buildModels(t, steps)
	forEachCrash(t, func(t *testing.T, crash *processCrash) bool {
		disk := diskmodel.New()
		harness := newModelHarness(t, disk)
		crash.syncCount.Store(math.MinInt64) // The fsyncs of Open do not count.
		harness.restartWith(func() { harness.options.FileSystem = crash.wrapFileSystem(disk) })
		crash.syncCount.Store(0)
		stepIndex := -1
		for stepIndex+1 < len(steps) && !crash.hasCrashed() {
			stepIndex++
			_ = steps[stepIndex](harness) // The crash fails it.
		}
		hasCrashed := crash.hasCrashed()
		_ = harness.Close()
		if !hasCrashed {
			return false
		}
		harness = newModelHarness(t, disk)
		expectOneOf(t, harness, keys, models[stepIndex], models[stepIndex+1])
		value, err := harness.GetValue("name")
		harness.expectSuccess(err)
		afterPowerLoss := newModelHarness(t, disk.CloneAfterPowerLoss())
		expectSameContent(t, afterPowerLoss, harness)
		afterPowerLoss.expectValue(string(value))

		harness.expectSuccess(steps[stepIndex](harness))
		afterPowerLoss = newModelHarness(t, disk.CloneAfterPowerLoss())
		expectSameContent(t, afterPowerLoss, models[stepIndex+1])
		expectOneOf(t, afterPowerLoss, keys, models[stepIndex+1])
		return true
	})
}

// TestSegmentIsUnlinkedOnlyOnDurableCheckpoint compacts the segment with a drop. The drop then exists only in the checkpoint.
func TestSegmentIsUnlinkedOnlyOnDurableCheckpoint(t *testing.T) {
	markers := storetest.NewRecords(0, 2, blobstore.KindCommitMarker, 0)
	forEachCrash(t, func(t *testing.T, crash *processCrash) bool {
		disk := diskmodel.New()
		harness := newModelHarness(t, disk)
		storetest.PutRecords(t, harness, markers...)
		crash.syncCount.Store(math.MinInt64)
		harness.restartWith(func() { harness.options.FileSystem = crash.wrapFileSystem(disk) })
		harness.expectSuccess(harness.Drop([]blobstore.Key{markers[0].Key}))
		crash.syncCount.Store(0)
		_ = harness.Close() // The crash fails its checkpoint.
		// Reclamation also writes a new checkpoint, so the power is cut at the start of that one too.
		var imageBeforeCheckpoint atomic.Pointer[diskmodel.FileSystem]
		observedDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, "/index/") && operation.Kind == errorfs.OpCreate {
				imageBeforeCheckpoint.CompareAndSwap(nil, disk.CloneAfterPowerLoss())
			}
			return nil
		}))
		harness = newModelHarness(t, disk, func(options *diskstore.Options) { options.FileSystem = observedDisk })
		harness.expectSuccess(harness.ReclaimSpace())
		if image := imageBeforeCheckpoint.Load(); image != nil {
			expectSameContent(t, newModelHarness(t, image), harness)
		}
		expectSameContent(t, newModelHarness(t, disk.CloneAfterPowerLoss()), harness)
		return crash.hasCrashed()
	})
}

// An unlogged drop changes neither LogEnd nor the segment ends, so no checkpoint is due after the restart. Only the
// fsync of the MANIFEST then keeps a power loss from restoring a record that reclamation may have erased.
func TestRestartLoadsOnlyDurableCheckpoint(t *testing.T) {
	fragments := storetest.NewRecords(0, 2, blobstore.KindFragment, 100)
	hasLoadedInterruptedCheckpoint := false
	forEachCrash(t, func(t *testing.T, crash *processCrash) bool {
		disk := diskmodel.New()
		harness := newModelHarness(t, disk)
		storetest.PutRecords(t, harness, fragments...)
		crash.syncCount.Store(math.MinInt64)
		harness.restartWith(func() {
			harness.options.FileSystem = errorfs.Wrap(crash.wrapFileSystem(disk), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".segment") {
					return syscall.ENOSPC
				}
				return nil
			}))
		})
		harness.StopMaintenance()
		storetest.ExpectError(t, harness.Drop([]blobstore.Key{fragments[0].Key}), blobstore.ErrFull)
		harness.expectSuccess(harness.Evict([]blobstore.Key{fragments[0].Key}))
		crash.syncCount.Store(0)
		_ = harness.Close() // The crash fails its checkpoint.
		harness = newModelHarness(t, disk)
		harness.StopMaintenance()
		expectSameContent(t, newModelHarness(t, disk.CloneAfterPowerLoss()), harness)
		hasLoadedInterruptedCheckpoint = hasLoadedInterruptedCheckpoint || crash.hasCrashed() && harness.GetUsage().FragmentCount == 1
		return crash.hasCrashed()
	})
	if !hasLoadedInterruptedCheckpoint && getSampleStride() == 1 {
		t.Fatal("no restart loaded an interrupted checkpoint")
	}
}

func TestInterruptedFormatBecomesDurable(t *testing.T) {
	forEachCrash(t, func(t *testing.T, crash *processCrash) bool {
		disk := diskmodel.New()
		_, err := diskstore.Format(newOptions(crash.wrapFileSystem(disk), "/data"))
		if !errors.Is(err, syscall.EIO) {
			storetest.ExpectError(t, err, nil)
			return false
		}
		harness, record := newModelHarness(t, disk), storetest.NewRecord(1, blobstore.KindFragment, 10)
		storetest.PutRecords(t, harness, record)
		image := disk.CloneAfterPowerLoss()
		harness.restartWith(func() { harness.options.FileSystem = image })
		storetest.ExpectRecords(t, harness, record)
		harness.expectFailedVolumeCount(0)
		return true
	})
}
