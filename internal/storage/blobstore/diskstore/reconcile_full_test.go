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

// deleteOnFullDisk returns a store whose full fast volume has logged no drop for the deleted replicas of several groups.
func deleteOnFullDisk(t *testing.T, injectFault func(errorfs.Op) error, configure ...func(*diskstore.Options)) *harness {
	const videoCount = 40
	var isFull atomic.Bool
	harness := newMemoryHarness(t, append(configure, withInjector(func(operation errorfs.Op) error {
		needsSpace := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpCreate
		if isFull.Load() && needsSpace && strings.HasPrefix(operation.Path, "/data/fast") && !strings.Contains(operation.Path, "STATE") {
			return syscall.ENOSPC
		}
		return injectFault(operation)
	}))...)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, videoCount, blobstore.KindReplica, 100)...)
	harness.expectSuccess(harness.WriteCheckpoints())
	isFull.Store(true)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, videoCount, blobstore.KindTombstone, 0)...)
	return harness
}

func (harness *harness) expectNoReplica() {
	harness.t.Helper()
	harness.expectFailedVolumeCount(0)
	if replicaCount := harness.GetUsage().ReplicaCount; replicaCount != 0 {
		harness.t.Fatalf("replicaCount=%d beside their tombstones, expected 0", replicaCount)
	}
}

func TestStartOnFullDiskDropsDeletedRecordsOfEveryGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		harness := deleteOnFullDisk(t, func(errorfs.Op) error { return nil })
		for range 3 {
			harness.restartWith(func() {})
			harness.expectNoReplica()
			time.Sleep(2 * time.Minute)
		}
	})
}

func TestJoinKeepsReconciliationRequestOfUnloggedDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lacksDescriptors atomic.Bool
		harness := deleteOnFullDisk(t, func(operation errorfs.Op) error {
			if lacksDescriptors.Load() && operation.Path == "/data/fast/IDENTITY" {
				return syscall.EMFILE
			}
			return nil
		})
		harness.restartWith(func() { lacksDescriptors.Store(true) })
		harness.expectFailedVolumeCount(1)
		lacksDescriptors.Store(false)
		time.Sleep(time.Minute)
		harness.expectNoReplica()
		harness.restartWith(func() {})
		harness.expectNoReplica()
	})
}

func TestFailedScanOfStartIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lacksMemory atomic.Bool
		harness := deleteOnFullDisk(t, func(operation errorfs.Op) error {
			if lacksMemory.Load() && strings.HasSuffix(operation.Path, ".sst") && strings.Contains(string(debug.Stack()), "listEntries") {
				return syscall.ENOMEM
			}
			return nil
		}, diskstore.WithResidentLimit(1))
		// The start does not load the index blocks of these records.
		storetest.PutRecords(t, harness, storetest.NewRecords(100, 500, blobstore.KindTombstone, 0)...)
		harness.restartWith(func() { lacksMemory.Store(true) })
		time.Sleep(2 * time.Minute)
		if harness.expectFailedVolumeCount(0); harness.GetUsage().ReplicaCount == 0 {
			t.Fatal("a scan succeeded despite ENOMEM")
		}
		lacksMemory.Store(false)
		time.Sleep(2 * time.Minute)
		harness.expectNoReplica()
	})
}
