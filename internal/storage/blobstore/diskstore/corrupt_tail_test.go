package diskstore_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCorruptTombstoneInLastCommitClearsValues(t *testing.T) {
	tombstones := storetest.NewRecords(0, 3, blobstore.KindTombstone, 0)
	for recordIndex, corrupt := range tombstones {
		for restartCount := range 2 {
			t.Run(fmt.Sprintf("recordIndex=%d,restartCount=%d", recordIndex, restartCount), func(t *testing.T) {
				harness := newMemoryHarness(t)
				harness.StopMaintenance()
				storetest.PutRecords(t, harness, storetest.NewRecord(9, blobstore.KindFragment, 100))
				harness.expectSuccess(harness.WriteCheckpoints())
				storetest.PutRecords(t, harness, tombstones...)
				for range restartCount {
					harness.crashAndRestart()
					harness.StopMaintenance()
				}
				harness.expectSuccess(harness.SetValue("name", []byte("synced")))
				harness.flipByte(corrupt.Key, diskstore.HeaderBytes-20)
				harness.crashAndRestart()
				harness.expectValue("")
				harness.expectSuccess(harness.SetValue("name", []byte("caught up")))
				harness.crashAndRestart()
				harness.expectValue("caught up")
			})
		}
	}
}

func TestLostDropDoesNotReviveDeletedReplica(t *testing.T) {
	for _, fault := range []string{"older log", "corrupt drop"} {
		t.Run(fault, func(t *testing.T) {
			harness, replica := newMemoryHarness(t), storetest.NewRecord(0, blobstore.KindReplica, 100)
			harness.StopMaintenance()
			storetest.PutRecords(t, harness, replica)
			harness.expectSuccess(harness.WriteCheckpoints())
			path, _ := harness.LocateRecord(replica.Key)
			image := harness.cloneCrashImage(0, 0)
			storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
			if fault == "corrupt drop" {
				content := harness.readFile(path)
				harness.overwriteBytes(path, int64(len(content)-1), []byte{^content[len(content)-1]})
				image = harness.cloneCrashImage(0, 0)
			} else {
				harness.expectSuccess(harness.SetValue("name", []byte("synced")))
				harness.expectSuccess(vfs.CopyAcrossFS(harness.memory, "/data/fast/STATE", image, "/data/fast/STATE"))
			}
			harness.expectSuccess(harness.Close()) // The checkpoint covers the tombstone.
			harness.expectSuccess(image.RemoveAll("/data/capacity"))
			_, err := vfs.Clone(harness.memory, image, "/data/capacity", "/data/capacity")
			harness.expectSuccess(err)
			harness.restartFrom(image)
			testsupport.WaitUntil(t, 20*time.Second, "the replica is dropped", func() bool { return harness.GetUsage().ReplicaCount == 0 })
			harness.expectSuccess(harness.ReclaimSpace())
			if hasBytes, err := harness.HasBytes(replica.ID); hasBytes || err != nil {
				t.Fatalf("hasBytes=%t err=%v", hasBytes, err)
			}
		})
	}
}

func TestInterruptedScanAfterLogGapIsRepeated(t *testing.T) {
	harness, replicas := newMemoryHarness(t), storetest.NewRecords(0, 2, blobstore.KindReplica, 100)
	harness.StopMaintenance()
	storetest.PutRecords(t, harness, replicas...)
	harness.expectSuccess(harness.WriteCheckpoints())
	path, _ := harness.LocateRecord(replicas[0].Key)
	// The first drop of the commit is corrupt, so the second takes the end of the log past the gap.
	corruptOffset := len(harness.readFile(path)) + diskstore.HeaderBytes - 1
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 2, blobstore.KindTombstone, 0)...)
	harness.overwriteBytes(path, int64(corruptOffset), []byte{^harness.readFile(path)[corruptOffset]})
	harness.expectSuccess(harness.PersistCheckpoint(1))

	image, resumed := harness.cloneCrashImage(0, 0), make(chan struct{})
	resumeScan := sync.OnceFunc(func() { close(resumed) })
	defer resumeScan()
	harness.restartWith(func() {
		harness.memory, harness.options.FileSystem = image, linkLockingFileSystem{image, &harness.linkMutex}
		withInjector(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".segment") {
				<-resumed // The scan cannot log its drop.
			}
			return nil
		})(&harness.options)
	})
	harness.expectSuccess(harness.PersistCheckpoint(0))
	image = harness.cloneCrashImage(0, 0)
	if replicaCount := harness.GetUsage().ReplicaCount; replicaCount != 1 {
		t.Fatalf("replicaCount=%d during the scan, expected 1", replicaCount)
	}
	resumeScan()
	harness.restartFrom(image)
	testsupport.WaitUntil(t, 20*time.Second, "the replica is dropped", func() bool { return harness.GetUsage().ReplicaCount == 0 })
}

func TestCorruptCheckpointedTombstoneClearsValuesInRebuild(t *testing.T) {
	for _, history := range []string{"last segment", "earlier segment", "lost checkpoint file", "torn commit after it"} {
		t.Run(history, func(t *testing.T) {
			harness, tombstone := newMemoryHarness(t), storetest.NewRecord(0, blobstore.KindTombstone, 0)
			storetest.PutRecords(t, harness, tombstone)
			path, offset := harness.LocateRecord(tombstone.Key)
			if history == "torn commit after it" {
				harness.overwriteBytes(path, offset+diskstore.HeaderBytes, make([]byte, 1000))
			}
			if history != "last segment" {
				harness.crashAndRestart()
				storetest.PutRecords(t, harness, storetest.NewRecord(1, blobstore.KindTombstone, 0))
				harness.expectSuccess(harness.WriteCheckpoints())
			}
			harness.expectSuccess(harness.SetValue("name", []byte("synced")))
			harness.restartWith(harness.removeIndexes)
			harness.expectValue("synced")
			corruptOffset := offset + diskstore.HeaderBytes - 20
			harness.restartWith(func() {
				harness.overwriteBytes(path, corruptOffset, []byte{^harness.readFile(path)[corruptOffset]})
				harness.removeIndexes()
				if history == "lost checkpoint file" {
					harness.expectSuccess(harness.memory.Remove("/data/capacity/CHECKPOINT"))
				}
			})
			harness.expectMissing(tombstone)
			harness.expectValue("")
			harness.expectSuccess(harness.SetValue("name", []byte("caught up")))
			harness.restartWith(harness.removeIndexes)
			harness.expectValue("caught up")
		})
	}
}
