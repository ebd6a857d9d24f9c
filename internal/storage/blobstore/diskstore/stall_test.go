package diskstore_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// observedDisk counts the reads under /data/capacity*, and can block the operations under one directory.
type observedDisk struct {
	readCount atomic.Int64
	isBlocked atomic.Pointer[func(errorfs.Op) bool]
	gate      sync.RWMutex
}

func (disk *observedDisk) wrapFileSystem(options *diskstore.Options) {
	options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "/data/capacity") {
			disk.readCount.Add(1)
		}
		if isBlocked := disk.isBlocked.Load(); isBlocked != nil && op.Kind != errorfs.OpGetDiskUsage && (*isBlocked)(op) {
			disk.gate.RLock()
			defer disk.gate.RUnlock()
		}
		return nil
	}))
}

func (disk *observedDisk) stallDirectory(t *testing.T, directory string, blocksReads bool) (resume func()) {
	disk.gate.Lock()
	disk.isBlocked.Store(new(func(op errorfs.Op) bool {
		return strings.HasPrefix(op.Path+"/", directory+"/") && (blocksReads || op.Kind.ReadOrWrite() == errorfs.OpIsWrite)
	}))
	resume = sync.OnceFunc(disk.gate.Unlock)
	t.Cleanup(resume)
	return resume
}

// newLargeIndexHarness has indexes that are not resident, and an empty block cache.
func newLargeIndexHarness(t *testing.T, capacityCount int, records []blobstore.Record) (*harness, *observedDisk) {
	disk := &observedDisk{}
	harness := &harness{memory: vfs.NewCrashableMem()}
	harness.options = newOptions(harness.memory, "/data")
	startHarness(t, harness, []func(*diskstore.Options){disk.wrapFileSystem, diskstore.WithResidentLimit(1), func(options *diskstore.Options) {
		for number := 2; number <= capacityCount; number++ {
			options.CapacityDirectories = append(options.CapacityDirectories, fmt.Sprintf("/data/capacity-%d", number))
		}
	}})
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(func() {})
	harness.expectSuccess(harness.LoadLocators())
	harness.EvictIndexBlocks()
	return harness, disk
}

func (harness *harness) waitUntilStalledCount(expectedCount int) {
	harness.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		disks := harness.ListDisks()
		if len(slices.DeleteFunc(slices.Clone(disks), func(disk blobstore.Disk) bool { return !disk.IsStalled })) == expectedCount {
			return
		} else if time.Now().After(deadline) {
			harness.t.Fatalf("disks=%+v expectedStalledCount=%d", disks, expectedCount)
		}
	}
}

func TestLookupsReadNoIndexOnCapacityDisks(t *testing.T) {
	t.Parallel()
	const videoCount = 2000
	fragments, replicas := storetest.NewRecords(0, videoCount, blobstore.KindFragment, 100), storetest.NewRecords(videoCount, 50, blobstore.KindReplica, 100)
	tombstones := storetest.NewRecords(2*videoCount, 50, blobstore.KindTombstone, 0)
	harness, disk := newLargeIndexHarness(t, 7, slices.Concat(fragments, storetest.NewRecords(0, videoCount, blobstore.KindCommitMarker, 0), replicas, tombstones))

	startCount := disk.readCount.Load()
	storetest.ExpectRecords(t, harness, replicas...)
	for _, record := range slices.Concat(fragments, tombstones) {
		expected := blobstore.Entry{ID: record.ID, IsCommitted: record.Kind == blobstore.KindFragment, IsDeleted: record.Kind == blobstore.KindTombstone}
		if actual, err := harness.GetReplicaEntry(record.ID); err != nil || actual != expected {
			t.Fatalf("actualEntry=%+v expectedEntry=%+v err=%v", actual, expected, err)
		}
		_, err := storetest.ReadRange(harness, blobstore.Key{ID: record.ID}, 0, 0, -1)
		if !errors.Is(err, blobstore.ErrNotFound) && !errors.Is(err, blobstore.ErrDeleted) {
			t.Fatalf("read an absent replica: err=%v", err)
		}
	}
	if readCount := disk.readCount.Load() - startCount; readCount != 0 {
		t.Fatalf("replica lookups: readCount=%d expectedCount=0", readCount)
	}
	for _, record := range fragments {
		_, err := storetest.ReadRange(harness, record.Key, record.Profile, 0, -1)
		harness.expectSuccess(err)
	}
	if readCount := disk.readCount.Load() - startCount; readCount > videoCount+videoCount/200 { // A tag can match falsely.
		t.Fatalf("fragment reads: readCount=%d expectedCount=%d", readCount, videoCount)
	}
}

func TestStalledVolumeBlocksNoOtherAndRecovers(t *testing.T) {
	t.Parallel()
	for name, blocksReads := range map[string]bool{"frozen": false, "hung": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const stalledDirectory = "/data/capacity-2"
			fragments, replicas := storetest.NewRecords(0, 40, blobstore.KindFragment, 100), storetest.NewRecords(100, 10, blobstore.KindReplica, 100)
			tombstones := storetest.NewRecords(200, 40, blobstore.KindTombstone, 0)
			harness, disk := newLargeIndexHarness(t, 2, slices.Concat(fragments, replicas, tombstones))
			var isOnStalledVolume []bool
			for _, record := range fragments {
				path, _ := harness.LocateRecord(record.Key)
				isOnStalledVolume = append(isOnStalledVolume, strings.HasPrefix(path, stalledDirectory))
			}
			digests := harness.GetDigests(0, blobstore.KindFragment)
			resume := disk.stallDirectory(t, stalledDirectory, blocksReads)

			// The Put meets the stall, and the next one the locks that it holds.
			blocked, blockedErrs := storetest.NewRecords(300, 20, blobstore.KindTombstone, 0), make(chan error, 1)
			go func() { blockedErrs <- errors.Join(harness.Put(blocked)...) }()
			harness.waitUntilStalledCount(1)
			storetest.ExpectError(t, harness.Put(blocked)[0], blobstore.ErrStalled)
			harness.expectSuccess(harness.SetValue("name", []byte("first")))
			harness.expectSuccess(harness.SetValue("name", []byte("last")))
			if blocksReads {
				go func() { _ = harness.Verify(fragments[slices.Index(isOnStalledVolume, true)].Key) }()
				for !harness.AreReadsStalled() {
					time.Sleep(10 * time.Millisecond)
				}
			}
			for index, record := range fragments {
				var expectedErr error
				if blocksReads && isOnStalledVolume[index] {
					expectedErr = blobstore.ErrStalled
				}
				_, err := storetest.ReadRange(harness, record.Key, record.Profile, 0, -1)
				storetest.ExpectError(t, err, expectedErr)
				storetest.ExpectError(t, harness.Verify(record.Key), expectedErr)
			}
			for _, record := range tombstones {
				if entry, err := harness.GetReplicaEntry(record.ID); err != nil || !entry.IsDeleted {
					t.Fatalf("a tombstone is hidden: entry=%+v err=%v", entry, err)
				}
			}
			if harness.GetDigests(0, blobstore.KindFragment) != digests || harness.GetUsage().Capacity.FailedVolumeCount != 0 {
				t.Fatalf("the stalled volume does not count: usage=%+v", harness.GetUsage())
			}
			added := slices.Concat(storetest.NewRecords(400, 40, blobstore.KindFragment, 100), storetest.NewRecords(500, 10, blobstore.KindReplica, 100))
			storetest.PutRecords(t, harness, added...)
			storetest.ExpectRecords(t, harness, slices.Concat(replicas, added)...)
			harness.expectSuccess(harness.Drop(storetest.ListKeys(replicas)))

			resume()
			harness.waitUntilStalledCount(0)
			harness.expectSuccess(<-blockedErrs)
			storetest.ExpectRecords(t, harness, slices.Concat(fragments, added)...)
		})
	}
}

// The checkpoint takes the tombstone out of the tail while the drop of the replica is blocked.
func TestCheckpointDuringBlockedDropKeepsDeletion(t *testing.T) {
	t.Parallel()
	replica := storetest.NewRecord(0, blobstore.KindReplica, 100)
	harness, disk := newLargeIndexHarness(t, 1, []blobstore.Record{replica})
	resume := disk.stallDirectory(t, "/data/fast", false)
	go harness.Put(storetest.NewRecords(0, 1, blobstore.KindTombstone, 0))
	harness.waitUntilStalledCount(1)
	storetest.ExpectError(t, harness.WriteCheckpoints(), blobstore.ErrStalled) // That of the capacity volume succeeds.
	image := harness.cloneCrashImage(0, 0)
	resume()
	harness.restartFrom(image)
	storetest.ExpectError(t, harness.Verify(replica.Key), blobstore.ErrDeleted)
}

func TestLongStallFailsVolumeUntilDiskAnswers(t *testing.T) {
	t.Parallel()
	disk, losses, returns := &observedDisk{}, make(chan []blobstore.Key, 1), make(chan struct{}, 1)
	harness := newMemoryHarness(t, disk.wrapFileSystem, withSecondCapacityVolume, func(options *diskstore.Options) {
		options.MaxStallDuration = 2 * time.Second
		options.OnLoss, options.OnVolumeChange = func(keys []blobstore.Key) { losses <- keys }, func() { returns <- struct{}{} }
	})
	fragments := storetest.NewRecords(0, 40, blobstore.KindFragment, 100)
	replicas := storetest.NewRecords(100, 20, blobstore.KindReplica, 100)
	tombstones, model := storetest.NewRecords(100, 20, blobstore.KindTombstone, 0), memorystore.New(memorystore.Options{})
	storetest.PutRecords(t, harness, slices.Concat(fragments, replicas)...)
	if harness.GetResponsiveInventory() != nil {
		t.Fatal("a volume counts as stalled")
	}
	resume, blockedErrs := disk.stallDirectory(t, secondDirectory, true), make(chan error, 1)
	go func() { blockedErrs <- errors.Join(harness.Put(tombstones)...) }()
	harness.waitUntilStalledCount(1)
	responsive := harness.GetResponsiveInventory()

	// The blocked Put moves on to another volume, and the lost fragments can be stored again.
	harness.expectSuccess(<-blockedErrs)
	if keys := <-losses; keys != nil {
		t.Fatalf("lostKeys=%v, expected the loss of a volume", keys)
	}
	if count := harness.GetUsage().FragmentCount; count == 0 || count == int64(len(fragments)) ||
		responsive.GetDigests(0, blobstore.KindFragment) != harness.GetDigests(0, blobstore.KindFragment) {
		t.Fatalf("fragmentCount=%d, expected those of the responsive volume", count)
	}
	deletions := storetest.NewRecords(0, 10, blobstore.KindTombstone, 0)
	storetest.PutRecords(t, harness, slices.Concat(fragments[20:], deletions)...)
	harness.expectSuccess(harness.SetValue("name", []byte("caught up")))

	resume()
	<-returns
	storetest.PutRecords(t, model, slices.Concat(fragments, tombstones, deletions)...)
	for range 2 {
		harness.expectValue("caught up")
		expectSameContent(t, harness, model)
		harness.crashAndRestart()
	}
}

func TestBlockedStagingBlocksNeitherAbortNorRepair(t *testing.T) {
	t.Parallel()
	disk := &observedDisk{}
	harness := newMemoryHarness(t, disk.wrapFileSystem, func(options *diskstore.Options) { options.MaxStallDuration = time.Second })
	upload, uploadErr := harness.StageReplica(blobstore.StageOptions{})
	repair, repairErr := harness.StageReplica(blobstore.StageOptions{IsInterruptible: true})
	harness.expectSuccess(errors.Join(uploadErr, repairErr))
	disk.stallDirectory(t, "/data/fast", false)
	go func() { _ = upload.WriteAt(make([]byte, 8192), 0) }()
	storetest.ExpectError(t, repair.WriteAt(make([]byte, 8192), 0), blobstore.ErrUnavailable)
	upload.Abort()
}
