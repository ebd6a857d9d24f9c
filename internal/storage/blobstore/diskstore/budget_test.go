package diskstore_test

import (
	"maps"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// These tests are not parallel, because they count the whole process's allocations.

func TestReadFromPageCacheAllocatesNothing(t *testing.T) {
	if isRaceBuild {
		t.Skip("sync.Pool drops buffers under the race detector")
	}
	harness, record := newDiskHarness(t), storetest.NewRecord(1, blobstore.KindFragment, 2*videoid.ChunkBytes)
	storetest.PutRecords(t, harness, record)
	for _, length := range []int64{smallFragmentBytes, videoid.ChunkBytes} {
		if allocationCount := testing.AllocsPerRun(1000, func() {
			_, owner, err := harness.ReadRange(blobstore.Range{Key: record.Key, Offset: 100, Length: length})
			if owner.Release(); err != nil {
				t.Fatal(err)
			}
		}); allocationCount != 0 {
			t.Errorf("length=%d allocationCount=%v expectedCount=0", length, allocationCount)
		}
	}
}

func TestVideoLifecycleStaysWithinBudget(t *testing.T) {
	var mutex sync.Mutex
	counts := map[errorfs.OpKind]int{}
	harness := newDiskHarness(t, withInjector(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if strings.HasSuffix(op.Path, ".segment") {
			counts[op.Kind]++
		}
		return nil
	}))
	harness.StopMaintenance()
	runLifecycle := newVideoLifecycle(harness, 8300)
	runLifecycle()
	clear(counts)
	runLifecycle()
	const commitCount = 9
	expected := map[errorfs.OpKind]int{
		errorfs.OpFileWriteAt: commitCount, errorfs.OpFileSyncData: commitCount, errorfs.OpOpen: 1,
		errorfs.OpFileReadAt: 1, // The verification reads the device.
	}
	if !maps.Equal(counts, expected) {
		t.Errorf("operationCounts=%v expectedCounts=%v", counts, expected)
	}

	// A collection empties the buffer pool, so the best run counts.
	const sizeBytes, maxAllocatedBytes = 1 << 20, 256 << 10
	runLifecycle, allocatedBytes := newVideoLifecycle(harness, sizeBytes), ^uint64(0)
	for attempt := 0; attempt < 10 && allocatedBytes > maxAllocatedBytes && !isRaceBuild; attempt++ {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		runLifecycle()
		runtime.ReadMemStats(&after)
		allocatedBytes = after.TotalAlloc - before.TotalAlloc
	}
	if allocatedBytes > maxAllocatedBytes && !isRaceBuild {
		t.Errorf("allocatedBytes=%d maxAllocatedBytes=%d", allocatedBytes, maxAllocatedBytes)
	}
}
