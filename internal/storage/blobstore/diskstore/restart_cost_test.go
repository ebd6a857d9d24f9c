package diskstore_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestListingOfReplicasAfterStartReadsNoIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // No maintenance runs before it is stopped.
		const videoCount, replicaCount = 3000, 200
		replicas := storetest.NewRecords(videoCount-replicaCount/2, replicaCount, blobstore.KindReplica, 100)
		harness, disk := newLargeIndexHarness(t, 2, slices.Concat(replicas, storetest.NewRecords(0, videoCount, blobstore.KindCommitMarker, 0)))
		harness.restartWith(func() {})
		harness.StopMaintenance()
		for _, areLocatorsLoaded := range []bool{false, true} {
			expectedCommittedCount := 0
			if areLocatorsLoaded {
				harness.expectSuccess(harness.LoadLocators())
				expectedCommittedCount = replicaCount / 2
			}
			startCount := disk.readCount.Load()
			entries, isComplete, err := harness.ListReplicas()
			harness.expectSuccess(err)
			if readCount := disk.readCount.Load() - startCount; readCount > 0 || len(entries) != replicaCount || isComplete != areLocatorsLoaded {
				t.Errorf("areLocatorsLoaded=%t: readCount=%d entryCount=%d isComplete=%t", areLocatorsLoaded, readCount, len(entries), isComplete)
			}
			if committed := slices.DeleteFunc(entries, func(entry blobstore.Entry) bool { return !entry.IsCommitted }); len(committed) != expectedCommittedCount {
				t.Errorf("committedCount=%d expectedCount=%d", len(committed), expectedCommittedCount)
			}
		}
	})
}

// countLateJoinOperations returns the reads and the fsyncs of a capacity volume with videoCount commit markers that joins
// late. Repair has copied them to the fast volume meanwhile.
func countLateJoinOperations(t *testing.T, videoCount int) (readCount, syncCount int64) {
	synctest.Test(t, func(t *testing.T) {
		markers := storetest.NewRecords(0, videoCount, blobstore.KindCommitMarker, 0)
		harness, disk := newLargeIndexHarness(t, 1, markers)
		var isLate atomic.Bool
		var totalSyncCount atomic.Int64
		resumed, joined := make(chan struct{}), make(chan struct{})
		harness.restartWith(func() {
			harness.options.MaxStartDelay, harness.options.OnVolumeChange = time.Millisecond, func() { close(joined) }
			withInjector(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpLock && strings.HasPrefix(op.Path, "/data/capacity") && !isLate.Swap(true) {
					<-resumed
				}
				if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasPrefix(op.Path, "/data/capacity") {
					totalSyncCount.Add(1)
				}
				return nil
			})(&harness.options)
		})
		storetest.PutRecords(t, harness, markers...)
		startCount, startSyncCount := disk.readCount.Load(), totalSyncCount.Load()
		close(resumed)
		<-joined
		readCount, syncCount = disk.readCount.Load()-startCount, totalSyncCount.Load()-startSyncCount
		harness.options.OnVolumeChange = nil
		harness.crashAndRestart() // It scans no index, so the drops must be durable.
		actualCount := 0
		for _, group := range harness.ListGroups() {
			for _, digest := range harness.GetDigests(group, blobstore.KindCommitMarker) {
				actualCount += int(digest.Count)
			}
		}
		if actualCount != videoCount {
			t.Errorf("commitMarkerCount=%d after a crash, expected videoCount=%d", actualCount, videoCount)
		}
		harness.expectSuccess(harness.Close())
		time.Sleep(time.Minute)
	})
	return readCount, syncCount
}

func TestReadsOfLateJoinDoNotGrowWithLibrary(t *testing.T) {
	smallCount, _ := countLateJoinOperations(t, 300)
	if largeCount, _ := countLateJoinOperations(t, 3000); largeCount > 2*smallCount {
		t.Errorf("readCount=%d for videoCount=3000, and readCount=%d for videoCount=300", largeCount, smallCount)
	}
}

func TestSyncsOfLateJoinDoNotGrowWithLibrary(t *testing.T) {
	_, smallCount := countLateJoinOperations(t, 300)
	if _, largeCount := countLateJoinOperations(t, 20_000); largeCount > 2*smallCount {
		t.Errorf("syncCount=%d for videoCount=20000, and syncCount=%d for videoCount=300", largeCount, smallCount)
	}
}

// countOperations returns a counter of the operations below pathPrefix that a hard disk pays a seek for.
func countOperations(options *diskstore.Options, pathPrefix string) *atomic.Int64 {
	var operationCount atomic.Int64
	withInjector(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, pathPrefix) && (op.Kind == errorfs.OpFileReadAt || op.Kind.ReadOrWrite() == errorfs.OpIsWrite) {
			operationCount.Add(1)
		}
		return nil
	})(options)
	return &operationCount
}

// The join of a volume waits for the checkpoints of its drops. This table has about 200 blocks.
func TestCheckpointWritesItsTableInWindows(t *testing.T) {
	const maxOperationCount = 30
	var operationCount *atomic.Int64
	harness := newMemoryHarness(t, func(options *diskstore.Options) { operationCount = countOperations(options, "/data/capacity/ingest") })
	harness.StopMaintenance()
	records := make([]blobstore.Record, 10_000)
	for number := range records {
		records[number].Key = newSyntheticKey(number, blobstore.KindCommitMarker)
	}
	storetest.PutRecords(t, harness, records...)
	if harness.expectSuccess(harness.WriteCheckpoints()); operationCount.Load() > maxOperationCount {
		t.Errorf("operationCount=%d maxOperationCount=%d", operationCount.Load(), maxOperationCount)
	}
}

// The index has about 900 blocks, and the deleted videos are in most of them.
func TestStartAfterCrashReadsIndexInWindows(t *testing.T) {
	// At 8 ms for each operation, the volume opens within a third of the start's wait.
	const videoCount, deletedCount, maxOperationCount = 40_000, 2000, 125
	synctest.Test(t, func(t *testing.T) {
		records := make([]blobstore.Record, videoCount)
		for number := range records {
			records[number].Key = newSyntheticKey(number, blobstore.KindCommitMarker)
		}
		harness, _ := newLargeIndexHarness(t, 2, records)
		tombstones := records[:deletedCount]
		for number := range tombstones {
			tombstones[number].Kind = blobstore.KindTombstone
		}
		storetest.PutRecords(t, harness, tombstones...)
		image := harness.cloneCrashImage(0, 0)
		harness.expectSuccess(harness.Close())
		harness.options.FileSystem = image
		operationCount := countOperations(&harness.options, "/data/capacity")
		harness.openStore()
		if actualCount := operationCount.Load(); actualCount > maxOperationCount {
			t.Errorf("operationCount=%d maxOperationCount=%d", actualCount, maxOperationCount)
		}
		storetest.ExpectRecords(t, harness, records[:2*deletedCount]...)
	})
}
