package diskstore_test

import (
	"strings"
	"sync"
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

// withOverwriteDuration delays each write to a segment that is not an append.
func withOverwriteDuration(duration time.Duration) func(*diskstore.Options) {
	var mutex sync.Mutex
	maxOffsets := map[string]int64{}
	return withInjector(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWriteAt || !strings.HasSuffix(op.Path, ".segment") {
			return nil
		}
		mutex.Lock()
		isOverwrite := op.Offset < maxOffsets[op.Path]
		maxOffsets[op.Path] = max(maxOffsets[op.Path], op.Offset)
		mutex.Unlock()
		if isOverwrite {
			time.Sleep(duration)
		}
		return nil
	})
}

// 200 records die per second, and the disk can overwrite 100.
func TestReclamationKeepsUpWithChurn(t *testing.T) {
	const batchSize = 200
	synctest.Test(t, func(t *testing.T) {
		harness := newMemoryHarness(t, withEraseWithin(time.Second), withOverwriteDuration(10*time.Millisecond))
		harness.StopMaintenance()
		records := storetest.NewRecords(0, 1+batchSize, blobstore.KindFragment, 1000)
		storetest.PutRecords(t, harness, records...)
		harness.expectSuccess(harness.Drop(storetest.ListKeys(records[1:])))
		time.Sleep(time.Second)
		startedAt := time.Now()
		harness.expectSuccess(harness.ReclaimSpace())
		if duration, hasBytes := time.Since(startedAt), harness.hasPayloadBytes(records[batchSize]); duration >= time.Second || hasBytes {
			t.Errorf("duration=%v hasBytes=%t for the garbage of 1 s", duration, hasBytes)
		}
		storetest.ExpectRecords(t, harness, records[0])
	})
}

// The erasure takes 0.3 s without pauses, and 1.5 s with them.
func TestPacingEndsInLongRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		harness := newMemoryHarness(t, withEraseWithin(time.Second), withOverwriteDuration(5*time.Millisecond))
		defer time.Sleep(time.Minute)
		records := storetest.NewRecords(0, 60, blobstore.KindFragment, 70_000)
		storetest.PutRecords(t, harness, records...)
		harness.expectSuccess(harness.Drop(storetest.ListKeys(records)))
		time.Sleep(2 * time.Second) // The round starts after 1 s.
		if harness.hasPayloadBytes(records[len(records)-1]) {
			t.Error("the last record is not erased 1 s after the start of the round")
		}
	})
}

func TestManyDeadRecordsAreErasedWithoutSpaceForCompaction(t *testing.T) {
	var isFull atomic.Bool
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	harness.StopMaintenance()
	records := storetest.NewRecords(0, 100, blobstore.KindFragment, 70_000)
	storetest.PutRecords(t, harness, records...)
	harness.expectSuccess(harness.Drop(storetest.ListKeys(records[1:])))
	isFull.Store(true)
	storetest.ExpectError(t, harness.ReclaimSpace(), blobstore.ErrFull)
	if harness.hasPayloadBytes(records[len(records)-1]) {
		t.Error("the segment still has the payload of a dropped record")
	}
	storetest.ExpectRecords(t, harness, records[0])
}
