package diskstore_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestEvictionFreesSpaceWithoutAnyWrite(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if isFull.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate) {
			return syscall.ENOSPC
		}
		return nil
	}))
	replica := storetest.NewLargeReplica(0, 300_000)
	harness.expectSuccess(storetest.StageRecord(harness, replica))
	isFull.Store(true)
	storetest.ExpectError(t, harness.Drop([]blobstore.Key{replica.Key}), blobstore.ErrFull)
	harness.expectSuccess(harness.Evict([]blobstore.Key{replica.Key}))
	harness.expectMissing(replica)
	testsupport.WaitUntil(t, time.Minute, "the blob is unlinked", func() bool { return len(harness.listFiles("/data/fast", ".blob")) == 0 })
}
