package diskstore_test

import (
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestInterruptedSystemCallFailsNoVolume(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"fallocate": errorfs.OpFilePreallocate, "fdatasync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			var interruptedPaths sync.Map
			harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
				if op.Kind != kind || interruptedPaths.CompareAndDelete(op.Path, true) {
					return nil
				}
				interruptedPaths.Store(op.Path, true)
				return syscall.EINTR
			}))
			records := storetest.NewRecords(0, 5, blobstore.KindFragment, 100)
			storetest.PutRecords(t, harness, records...)
			harness.expectFailedVolumeCount(0)
			harness.crashAndRestart()
			storetest.ExpectRecords(t, harness, records...)
		})
	}
}
