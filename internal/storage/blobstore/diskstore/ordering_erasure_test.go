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

// A failed step can leave a copy that no index entry names, and a source that is not erased. No restart precedes the delete.
func TestDeleteErasesEveryCopyAfterOrderingMetFullDisk(t *testing.T) {
	t.Parallel()
	records := newBucketFragments(0, 4, smallOrderedBytes)
	for _, isLasting := range []bool{false, true} {
		for failingIndex, isReached := int64(1), true; isReached; failingIndex++ {
			var remainingCount atomic.Int64
			var hasFailed atomic.Bool
			harness := newDiskHarness(t, withInjector(func(op errorfs.Op) error {
				isSegmentWrite := (op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".segment")
				if isSegmentWrite && (remainingCount.Add(-1) == 0 || isLasting && hasFailed.Load()) {
					hasFailed.Store(true)
					return syscall.ENOSPC
				}
				return nil
			}))
			harness.StopMaintenance()
			putReversed(harness, records)
			remainingCount.Store(failingIndex)
			if err := harness.OrderLogs(); err != nil {
				storetest.ExpectError(t, err, blobstore.ErrFull)
			}
			remainingCount.Store(0)
			isReached = hasFailed.Swap(false)
			for _, deleted := range records[:2] {
				storetest.PutRecords(t, harness, newRecordOfKind(deleted, blobstore.KindTombstone))
			}
			harness.expectSuccess(harness.EraseDeadRecords())
			harness.expectCopyCount(0, records[:2]...)
			harness.expectCopyCount(1, records[2:]...)
			harness.restartWith(harness.removeIndexes)
			storetest.ExpectRecords(t, harness, records[2:]...)
			storetest.ExpectError(t, harness.Verify(records[0].Key), blobstore.ErrDeleted)
		}
	}
}
