//go:build !race

package diskstore_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// The race detector enables Pebble's invariant checks, which are too slow for a log of this length.
func TestResumedRebuildDetectsShortLog(t *testing.T) {
	t.Parallel()
	harness, tombstone := newMemoryHarness(t), storetest.NewRecord(0, blobstore.KindTombstone, 0)
	putSyntheticFragments(t, harness, 0, diskstore.MaxReplayRecordCount+1000)
	harness.restartWith(func() {})
	storetest.PutRecords(t, harness, tombstone)
	harness.expectSuccess(harness.SetValue("name", []byte("synced")))
	path, _ := harness.LocateRecord(tombstone.Key)
	var image atomic.Pointer[vfs.MemFS]
	harness.restartWith(func() {
		harness.removeIndexes()
		withInjector(func(op errorfs.Op) error {
			if op.Path == path && image.Load() == nil { // The rebuild has written its intermediate checkpoint.
				image.Store(harness.cloneCrashImage(0, 0))
			}
			return nil
		})(&harness.options)
	})
	harness.expectSuccess(image.Load().Remove(path))
	harness.restartFrom(image.Load())
	harness.expectValue("")
}
