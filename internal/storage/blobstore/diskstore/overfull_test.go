package diskstore_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestNodeGivesUpSlotsWhileOtherFilesFillRemainingVolume(t *testing.T) {
	const totalBytes, reserveBytes = 64 << 20, 4 << 20
	harness := newMemoryHarness(t, withSecondCapacityVolume)
	expectCanStore := func(availableBytes uint64, expected bool) {
		t.Helper()
		harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: availableBytes})
		if harness.CanStoreFragments() != expected {
			t.Fatalf("availableBytes=%d expectedCanStore=%t", availableBytes, expected)
		}
	}
	expectCanStore(0, true) // No volume has failed.
	expectCanStore(totalBytes, true)
	harness.restartWithRename(secondDirectory, "/unmounted")
	fragments := storetest.NewRecords(0, 160, blobstore.KindFragment, 100_000)
	storetest.PutRecords(t, harness, fragments...)
	expectCanStore(0, false)
	expectCanStore(4*reserveBytes, true) // The other files were removed.
	expectCanStore(0, false)

	allocatedBytes := harness.GetUsage().Capacity.AllocatedBytes
	harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: reserveBytes})
	harness.expectSuccess(harness.Drop(storetest.ListKeys(fragments)))
	harness.expectSuccess(harness.ReclaimSpace())
	freedBytes := uint64(allocatedBytes - harness.GetUsage().Capacity.AllocatedBytes)
	if freedBytes <= 2*reserveBytes {
		t.Fatalf("freedBytes=%d, expected over two reserves", freedBytes)
	}
	expectCanStore(freedBytes, false) // Only the slots have left.
	expectCanStore(totalBytes, true)
}

func TestReplicasOnTheSameFileSystemDoNotFillRemainingVolume(t *testing.T) {
	const totalBytes = 64 << 20
	harness := newMemoryHarness(t, withSecondCapacityVolume)
	harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes})
	harness.restartWithRename(secondDirectory, "/unmounted")
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 200, blobstore.KindReplica, 100_000)...)
	harness.memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes})
	if !harness.CanStoreFragments() {
		t.Errorf("usage=%+v, expected that demotion can free the file system", harness.GetUsage())
	}
}
