package diskstore_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// eraseOnFullCopyOnWriteVolume refuses every change of the segment of a deleted video, as a full file system that cannot
// overwrite in place does. Unless hasBallast is set, it refuses new segments too.
func eraseOnFullCopyOnWriteVolume(t *testing.T, hasBallast bool) (violation error) {
	var fullPath atomic.Value
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if path := fullPath.Load(); op.Kind == errorfs.OpFileWriteAt && (op.Path == path || path != nil && !hasBallast && strings.HasPrefix(op.Path, "/data/capacity")) {
			return syscall.ENOSPC
		}
		return nil
	}))
	records := storetest.NewRecords(0, 30, blobstore.KindFragment, 70_000)
	storetest.PutRecords(t, harness, records...)
	path, _ := harness.LocateRecord(records[0].Key)
	fullPath.Store(path)
	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
	if err := harness.ReclaimSpace(); harness.hasPayloadBytes(records[0]) {
		violation = errors.Join(errors.New("the segment still has the bytes of the deleted video"), err)
	}
	storetest.ExpectRecords(t, harness, records[1:]...)
	return violation
}

func TestFullCopyOnWriteVolumeErases(t *testing.T) {
	storetest.ExpectError(t, eraseOnFullCopyOnWriteVolume(t, true), nil)
}

// The volume was full before it could allocate its ballast.
func TestFullCopyOnWriteVolumeWithoutBallastErases(t *testing.T) {
	knownbug.ExpectFailure(t, eraseOnFullCopyOnWriteVolume(t, false))
}

func TestBallastOfCopyOnWriteVolumeHoldsACompaction(t *testing.T) {
	const totalBytes, segmentBytes = 64 << 20, 1 << 20
	harness := newMemoryHarness(t, withLimits(0, totalBytes))
	harness.StopMaintenance()
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 30, blobstore.KindFragment, 70_000)...)
	harness.expectSuccess(harness.AssumeCopyOnWrite())
	if ballastBytes := len(harness.readFile("/data/capacity/BALLAST")); ballastBytes < segmentBytes+128<<10 {
		t.Errorf("ballastBytes=%d segmentBytes=%d", ballastBytes, segmentBytes)
	}
}
