package diskstore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestAbsentFastVolumeWithTombstoneClearsValues(t *testing.T) {
	for _, capacityErr := range []error{syscall.ENOSPC, syscall.EROFS} {
		t.Run(capacityErr.Error(), func(t *testing.T) {
			var isFaulty atomic.Bool
			harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
				if isFaulty.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "/capacity/") {
					return capacityErr
				}
				return nil
			}))
			harness.expectSuccess(harness.SetValue("name", []byte("value")))
			isFaulty.Store(true)
			storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
			isFaulty.Store(false)
			harness.restartWithRename(harness.options.FastDirectories[0], "/unmounted")
			harness.expectClaim("")
		})
	}
}
