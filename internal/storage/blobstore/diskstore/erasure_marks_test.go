package diskstore_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// newFillableDiskHarness returns a harness that can create no file while the flag is set.
func newFillableDiskHarness(t *testing.T) (*harness, *atomic.Bool) {
	var isFull atomic.Bool
	harness := newDiskHarness(t, withEraseWithin(1), func(options *diskstore.Options) {
		options.WrapFileSystem = func(base vfs.FS) vfs.FS {
			return errorfs.Wrap(base, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFull.Load() && op.Kind == errorfs.OpCreate {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
	})
	return harness, &isFull
}

func TestErasedRecordOfUnloggedDropIsNotCountedAfterRestart(t *testing.T) {
	t.Parallel()
	for _, payloadBytes := range []int{550, 70_000} {
		harness, isFull := newFillableDiskHarness(t)
		records := storetest.NewRecords(0, 30, blobstore.KindFragment, payloadBytes)
		storetest.PutRecords(t, harness, records...)
		path, _ := harness.LocateRecord(records[0].Key)
		harness.restartWith(func() {})
		isFull.Store(true)
		harness.expectSuccess(harness.Evict([]blobstore.Key{records[0].Key}))
		for restartCount := range 3 {
			if restartCount > 0 {
				harness.restartWith(func() { isFull.Store(restartCount == 1) })
				if count := harness.GetUsage().FragmentCount; count != int64(len(records)-1) {
					t.Fatalf("payloadBytes=%d restartCount=%d: fragmentCount=%d before the first reclamation", payloadBytes, restartCount, count)
				}
			}
			if err := harness.ReclaimSpace(); !errors.Is(err, blobstore.ErrFull) {
				harness.expectSuccess(err)
			}
			if count, hasBytes := harness.GetUsage().FragmentCount, harness.hasPayloadBytes(records[0]); count != int64(len(records)-1) || hasBytes {
				t.Fatalf("payloadBytes=%d restartCount=%d: fragmentCount=%d hasBytes=%t", payloadBytes, restartCount, count, hasBytes)
			}
		}
		harness.restartWith(func() {}) // Close writes a checkpoint.
		harness.expectSuccess(harness.ReclaimSpace())
		for _, path := range []string{path, filepath.Join(filepath.Dir(path), "IDENTITY")} {
			if info, err := os.Stat(path); err == nil && info.Mode()&fs.ModeSticky != 0 {
				t.Errorf("path=%q is still marked, although a checkpoint has the drop", path)
			}
		}
		storetest.ExpectRecords(t, harness, records[1:]...)
	}
}

func TestMarkerOfEarlierReleaseIsRemoved(t *testing.T) {
	t.Parallel()
	harness, isFull := newFillableDiskHarness(t)
	records := storetest.NewRecords(0, 30, blobstore.KindFragment, 70_000)
	storetest.PutRecords(t, harness, records...)
	path, _ := harness.LocateRecord(records[0].Key)
	markerPath := filepath.Join(filepath.Dir(path), "index", "marker.unlogged-drops")
	harness.restartWith(func() {})
	isFull.Store(true)
	harness.expectSuccess(harness.Evict([]blobstore.Key{records[0].Key}))
	_ = harness.ReclaimSpace() // The compaction that follows the erasure has no space.
	harness.restartWith(func() {
		isFull.Store(false)
		harness.expectSuccess(os.WriteFile(markerPath, nil, 0o600))
	})
	harness.restartWith(func() {}) // Close writes a checkpoint.
	harness.expectSuccess(harness.ReclaimSpace())
	_, err := os.Stat(markerPath)
	storetest.ExpectError(t, err, fs.ErrNotExist)
	harness.expectMissing(records[0])
	storetest.ExpectRecords(t, harness, records[1:]...)
}
