package diskstore_test

import (
	"runtime/debug"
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

// A stalled volume and a full one both leave the drop of a delete unlogged.
func TestStartScansIndexesOnlyWhileDropsAreUnlogged(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var refusesWrites, hasScanned atomic.Bool
			harness := newMemoryHarness(t, diskstore.WithResidentLimit(1), withInjector(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.Contains(string(debug.Stack()), "listEntries") {
					hasScanned.Store(true)
				}
				if refusesWrites.Load() && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/data/fast") {
					return syscall.ENOSPC
				}
				return nil
			}))
			replica := storetest.NewRecord(0, blobstore.KindReplica, 100)
			storetest.PutRecords(t, harness, append(storetest.NewRecords(1, 500, blobstore.KindCommitMarker, 0), replica)...)
			harness.restartWith(func() {})
			refusesWrites.Store(true)
			storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
			refusesWrites.Store(!isCheckpointed)
			time.Sleep(5*time.Minute + time.Millisecond)
			harness.restartWith(func() { hasScanned.Store(false) })
			if hasScanned.Load() == isCheckpointed {
				t.Errorf("hasScanned=%t isCheckpointed=%t", hasScanned.Load(), isCheckpointed)
			}
			storetest.ExpectError(t, harness.Verify(replica.Key), blobstore.ErrDeleted)
		})
	}
}

func TestIndexIsMergedAgainAfterLackOfSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusesTables atomic.Bool
		harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
			if refusesTables.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		}))
		harness.StopMaintenance()
		const checkpointCount = 10
		for number := range checkpointCount {
			refusesTables.Store(number < checkpointCount-1)
			storetest.PutRecords(t, harness, storetest.NewRecords(30*number, 30, blobstore.KindTombstone, 0)...)
			harness.expectSuccess(harness.WriteCheckpoints())
			synctest.Wait()
		}
		if tables := harness.listFiles("/data/capacity/index", ".sst"); len(tables) > checkpointCount/2 {
			t.Errorf("tableCount=%d checkpointCount=%d", len(tables), checkpointCount)
		}
	})
}
