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

// The tombstone goes to another volume, finds no record to drop, and is behind that volume's checkpoint at the crash.
func TestUnloggedDropDoesNotReturnBesideItsTombstone(t *testing.T) {
	t.Parallel()
	for name, dropRecord := range map[string]func(*harness, blobstore.Key) error{
		"evicted":   func(harness *harness, key blobstore.Key) error { return harness.Evict([]blobstore.Key{key}) },
		"discarded": func(harness *harness, key blobstore.Key) error { return harness.Discard(key) },
	} {
		t.Run(name, func(t *testing.T) {
			var isFull atomic.Bool
			harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
				isWrite := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate
				if isFull.Load() && isWrite && !strings.HasPrefix(op.Path, "/data/fast") {
					return syscall.ENOSPC
				}
				return nil
			}))
			harness.StopMaintenance()
			fragment := storetest.NewRecord(1, blobstore.KindFragment, 100)
			storetest.PutRecords(t, harness, fragment)
			isFull.Store(true)
			harness.expectSuccess(dropRecord(harness, fragment.Key))
			storetest.PutRecords(t, harness, storetest.NewRecord(1, blobstore.KindTombstone, 0))
			if harness.WriteCheckpoints() == nil {
				t.Fatal("the full volume wrote a checkpoint")
			}
			image := harness.cloneCrashImage(0, 1)
			isFull.Store(false)
			harness.restartFrom(image)
			if fragmentCount := harness.GetUsage().FragmentCount; fragmentCount != 0 {
				t.Fatalf("fragmentCount=%d, expected 0", fragmentCount)
			}
		})
	}
}
