package diskstore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestLargeReplicaIsSyncedWhileStaged(t *testing.T) {
	for syncErr, expectedErr := range map[error]error{nil: nil, syscall.ENOSPC: blobstore.ErrFull} {
		var syncCount atomic.Int64
		harness := newMemoryHarness(t, withLimits(0, 1), withInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".blob") && syncCount.Add(1) == 1 {
				return syncErr
			}
			return nil
		}))
		staged, err := harness.StageReplica(blobstore.StageOptions{})
		harness.expectSuccess(err)
		chunk := make([]byte, videoid.ChunkBytes)
		for range 40 << 20 / videoid.ChunkBytes {
			err = staged.WriteAt(chunk, 0)
		}
		storetest.ExpectError(t, err, expectedErr) // A failed fsync may have lost pages, so no later write may succeed.
		if staged.Abort(); syncCount.Load() != 1 {
			t.Errorf("syncCount=%d after 40 MiB, expected 1", syncCount.Load())
		}
	}
}
