package diskstore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestOnlyNewlyFormattedDiskReplacesFailedVolumeOfRunningStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBroken atomic.Bool
		harness := newMemoryHarness(t, func(options *diskstore.Options) {
			options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isBroken.Load() && strings.HasPrefix(operation.Path, "/data/capacity") {
					return syscall.ENODEV
				}
				return nil
			}))
		})
		lost, added := storetest.NewRecord(0, blobstore.KindFragment, 100), storetest.NewRecord(1, blobstore.KindFragment, 100)
		storetest.PutRecords(t, harness, lost)
		harness.setClaim("caught up")
		isBroken.Store(true)
		storetest.ExpectError(t, harness.Put([]blobstore.Record{added})[0], blobstore.ErrUnavailable)
		time.Sleep(time.Minute)
		isBroken.Store(false) // The old disk answers again.
		time.Sleep(time.Minute)
		harness.expectFailedVolumeCount(1)
		harness.expectSuccess(harness.memory.Rename("/data/capacity", "/old"))
		harness.expectSuccess(harness.memory.MkdirAll("/data/capacity", 0o700))
		time.Sleep(time.Minute)
		harness.expectFailedVolumeCount(1)
		_, err := diskstore.Format(harness.options)
		harness.expectSuccess(err)
		time.Sleep(time.Minute)
		storetest.PutRecords(t, harness, added)
		for range 2 {
			harness.expectFailedVolumeCount(0)
			harness.expectClaim("")
			harness.expectMissing(lost)
			storetest.ExpectRecords(t, harness, added)
			harness.restartWith(func() {})
		}
	})
}
