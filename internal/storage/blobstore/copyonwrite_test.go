package blobstore_test

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// A full file system that cannot overwrite in place refuses every change of an existing segment.
func TestFullCopyOnWriteVolumeErases(t *testing.T) {
	var fullPath atomic.Value
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && op.Path == fullPath.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	records := storetest.NewRecords(0, 30, blobstore.KindFragment, 70_000)
	storetest.PutRecords(t, harness, records...)
	path, _ := harness.LocateRecord(records[0].Key)
	fullPath.Store(path)
	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
	var violation error
	if err := harness.ReclaimSpace(); harness.hasPayloadBytes(records[0]) {
		violation = errors.Join(errors.New("the segment still has the bytes of the deleted video"), err)
	}
	knownbug.ExpectFailure(t, violation)
}
