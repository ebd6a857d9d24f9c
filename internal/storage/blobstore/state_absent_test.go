package blobstore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func (harness *harness) expectIncompleteValue(expected string) {
	harness.t.Helper()
	if actual, err := harness.GetValue(blobstore.IncompleteValueName); err != nil || string(actual) != expected {
		harness.t.Fatalf("actual=%q expected=%q err=%v", actual, expected, err)
	}
}

func TestAbsentFastVolumeIsAwaitedUntilItReturns(t *testing.T) {
	harness, replicas := newMemoryHarness(t), storetest.NewRecords(1, 20, blobstore.KindReplica, 100)
	storetest.PutRecords(t, harness, append(replicas, storetest.NewRecord(0, blobstore.KindTombstone, 0))...)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.restartWithRename(harness.options.FastDirectories[0], "/unmounted")
	harness.expectIncompleteValue(blobstore.NoTombstonesAbsentValue)
	harness.restartWith(func() {})
	harness.expectIncompleteValue(blobstore.NoTombstonesAbsentValue)
	harness.restartWithRename("/unmounted", harness.options.FastDirectories[0])
	harness.expectIncompleteValue("")
	harness.expectValue("value")
	storetest.ExpectRecords(t, harness, replicas...)
}

func TestAbsentFastVolumeWithTombstoneClearsValues(t *testing.T) {
	for name, fullSuffix := range map[string]string{"no space for the tombstone": ".segment", "no space for the state either": ""} {
		t.Run(name, func(t *testing.T) {
			var isFull atomic.Bool
			harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
				if isFull.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "/capacity/") && strings.HasSuffix(op.Path, fullSuffix) {
					return syscall.ENOSPC
				}
				return nil
			}))
			harness.expectSuccess(harness.SetValue("name", []byte("value")))
			isFull.Store(true)
			storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
			isFull.Store(false)
			harness.expectValue("value")
			harness.restartWithRename(harness.options.FastDirectories[0], "/unmounted")
			harness.expectValue("")
			harness.expectIncompleteValue("")
		})
	}
}
