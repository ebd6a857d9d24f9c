package diskstore_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// A disk's blocked operations end in any order, so the volume can be opened again while it still counts as stalled.
func TestVolumeReturnsAfterItsLastBlockedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallDuration = 20 * time.Second
		var blocksNextRead atomic.Bool
		harness := newMemoryHarness(t, func(options *diskstore.Options) {
			options.MaxStallDuration = time.Second
			options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, "IDENTITY") && blocksNextRead.Swap(false) {
					time.Sleep(stallDuration)
				}
				return nil
			}))
		})
		fragments := storetest.NewRecords(0, 5, blobstore.KindFragment, 100)
		storetest.PutRecords(t, harness, fragments...)
		file, err := harness.GetFileSystem().Open("/data/capacity/IDENTITY")
		harness.expectSuccess(err)
		blocksNextRead.Store(true)
		_, err = file.ReadAt(make([]byte, 1), 0)
		harness.expectSuccess(err)
		for _, expectedCount := range []int{1, 0} {
			if failedCount := harness.GetUsage().Capacity.FailedVolumeCount; failedCount != expectedCount {
				t.Fatalf("failedVolumeCount=%d expectedCount=%d disks=%v", failedCount, expectedCount, harness.ListDisks())
			}
			time.Sleep(5 * time.Second)
		}
		storetest.ExpectRecords(t, harness, fragments...)
	})
}
