package diskstore_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// fullDiskScenario deletes small fragments from a capacity volume that can write no checkpoint.
type fullDiskScenario struct {
	isCheckpointed bool // The last checkpoint has the fragments.
	areDropsLogged bool
	liveInterval   int // One fragment in about that many stays, or none if it is 0.
}

func TestDeletesFreeSpaceWithoutCheckpoint(t *testing.T) {
	t.Parallel()
	for flags := range 8 {
		scenario := fullDiskScenario{flags&1 != 0, flags&2 != 0, flags & 4 * 4}
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) { scenario.runScenario(t, rand.New(rand.NewPCG(uint64(flags), 0))) })
	}
}

func (scenario fullDiskScenario) runScenario(t *testing.T, random *rand.Rand) {
	var refusesCheckpoints, refusesRecords atomic.Bool
	harness := newDiskHarness(t, withLimits(0, 8<<20), func(options *diskstore.Options) {
		options.WrapFileSystem = func(base vfs.FS) vfs.FS {
			return errorfs.Wrap(base, errorfs.InjectorFunc(func(op errorfs.Op) error {
				isRefused := refusesRecords.Load() || refusesCheckpoints.Load() && !strings.HasSuffix(op.Path, ".segment")
				if isRefused && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, options.CapacityDirectories[0]) {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
	})
	directory := harness.options.CapacityDirectories[0]
	harness.StopMaintenance()
	var records, live, deleted []blobstore.Record
	for number := range 500 {
		fragment, marker := storetest.NewRecord(number, blobstore.KindFragment, 1+random.IntN(4000)), storetest.NewRecord(number, blobstore.KindCommitMarker, 0)
		if records = append(records, fragment, marker); scenario.liveInterval > 0 && random.IntN(scenario.liveInterval) == 0 {
			live = append(live, fragment, marker)
		} else {
			deleted = append(deleted, storetest.NewRecord(number, blobstore.KindTombstone, 0))
		}
	}
	storetest.PutRecords(t, harness, records[:20]...)
	harness.expectSuccess(harness.WriteCheckpoints()) // A replay may start inside the first segment.
	storetest.PutRecords(t, harness, records[20:]...)
	harness.expectSuccess(harness.SetValue("name", []byte("caught up")))
	restartStore := func(change func()) {
		harness.restartWith(change)
		harness.StopMaintenance()
	}
	refusesCheckpoints.Store(!scenario.isCheckpointed)
	restartStore(func() { refusesCheckpoints.Store(true) }) // The next record needs a new segment.
	fullBytes := measureAllocatedBytes(t, directory)
	refusesRecords.Store(!scenario.areDropsLogged)
	storetest.PutRecords(t, harness, deleted...)
	refusesRecords.Store(true)

	storetest.ExpectError(t, harness.ReclaimSpace(), blobstore.ErrFull)
	if actualBytes := measureAllocatedBytes(t, directory); actualBytes > fullBytes*2/3 {
		t.Errorf("allocatedBytes=%d after the deletes, and fullBytes=%d before", actualBytes, fullBytes)
	}
	expectContent := func() {
		t.Helper()
		harness.expectValue("caught up")
		harness.expectRecordCount(int64(len(live) / 2))
		storetest.ExpectRecords(t, harness, live...)
		storetest.ExpectRecords(t, harness, deleted...)
	}
	restartStore(func() {}) // Without a checkpoint, it equals a crash.
	expectContent()
	restartStore(func() {
		refusesCheckpoints.Store(false)
		refusesRecords.Store(false)
		harness.removeIndexes()
	})
	expectContent()
	harness.expectSuccess(harness.ReclaimSpace())
	expectContent()
}

// No tombstone on another volume removes the evicted records again.
func TestRestartCountsNoEvictedRecordWhoseHeaderIsFreed(t *testing.T) {
	t.Parallel()
	harness, isFull := newFillableDiskHarness(t)
	harness.restartWith(func() { withLimits(0, 8<<20)(&harness.options) })
	records := storetest.NewRecords(0, 500, blobstore.KindFragment, 1000)
	storetest.PutRecords(t, harness, records...)
	path, _ := harness.LocateRecord(records[0].Key)
	harness.restartWith(func() { isFull.Store(true) })
	harness.expectSuccess(harness.Evict(storetest.ListKeys(records[1:])))
	storetest.ExpectError(t, harness.ReclaimSpace(), blobstore.ErrFull)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || measureAllocatedBytes(t, path) > 16<<10 {
		t.Fatalf("segment=%q is unlinked, or keeps its blocks", filepath.Base(path))
	}
	harness.restartWith(func() {})
	harness.expectRecordCount(1)
	storetest.ExpectRecords(t, harness, records[0])
}

// The state file records the end of the first fragments, and the void record of all fragments then spans that end.
func TestReplayStartsInNoVoidRecord(t *testing.T) {
	t.Parallel()
	harness, isFull := newFillableDiskHarness(t)
	harness.StopMaintenance()
	records := storetest.NewRecords(0, 100, blobstore.KindFragment, 1000)
	storetest.PutRecords(t, harness, records[:50]...)
	harness.expectSuccess(harness.SetValue("name", []byte("caught up")))
	storetest.PutRecords(t, harness, records[50:]...)
	restartStore := func() {
		harness.restartWith(func() {})
		harness.StopMaintenance()
	}
	isFull.Store(true)
	restartStore()
	harness.expectSuccess(harness.Evict(storetest.ListKeys(records[1:])))
	storetest.ExpectError(t, harness.ReclaimSpace(), blobstore.ErrFull)
	restartStore()
	isFull.Store(false)
	restartStore() // Its checkpoint has the start of the next replay.
	if harness.HasLogGap() {
		t.Error("the replay skipped bytes of an intact log")
	}
	harness.expectValue("caught up")
	storetest.ExpectRecords(t, harness, records[0])
}

// The replay skips the erased copies, so the checkpoint's entries remain, which refer to the relocated sources.
func TestRestartCountsNoRelocatedRecordWhoseCopyIsErased(t *testing.T) {
	t.Parallel()
	var refusesCheckpoints, refusesRecords atomic.Bool
	harness := newDiskHarness(t, withEraseWithin(1), func(options *diskstore.Options) {
		options.WrapFileSystem = func(base vfs.FS) vfs.FS {
			return errorfs.Wrap(base, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && (refusesRecords.Load() || refusesCheckpoints.Load() && !strings.HasSuffix(op.Path, ".segment")) {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
	})
	harness.StopMaintenance()
	records := storetest.NewRecords(0, 60, blobstore.KindFragment, 1000)
	storetest.PutRecords(t, harness, records...)
	var dropped, evicted []blobstore.Key
	for index := 0; index < len(records); index += 2 {
		dropped, evicted = append(dropped, records[index].Key), append(evicted, records[index+1].Key)
	}
	harness.expectSuccess(errors.Join(harness.Drop(dropped), harness.WriteCheckpoints()))
	refusesCheckpoints.Store(true)
	harness.expectSuccess(harness.CoalesceSegments())
	refusesRecords.Store(true)
	harness.restartWith(func() {})
	harness.StopMaintenance()
	storetest.ExpectError(t, harness.ReclaimSpace(), blobstore.ErrFull) // It erases the sources while no drop is unlogged.
	harness.expectSuccess(harness.Evict(evicted[1:]))
	storetest.ExpectError(t, harness.ReclaimSpace(), blobstore.ErrFull)
	harness.restartWith(func() {})
	harness.expectRecordCount(1)
	storetest.ExpectRecords(t, harness, records[1])
}

func TestCorruptCopyOfRelocatedTombstoneClearsValues(t *testing.T) {
	t.Parallel()
	for _, canWriteState := range []bool{false, true} {
		var refusesCheckpoints, refusesState atomic.Bool
		harness := newDiskHarness(t, func(options *diskstore.Options) {
			options.WrapFileSystem = func(base vfs.FS) vfs.FS {
				return errorfs.Wrap(base, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if name := filepath.Base(op.Path); op.Kind == errorfs.OpCreate &&
						(name == "STATE.tmp" && refusesState.Load() || name == "ingest.tmp" && refusesCheckpoints.Load()) {
						return syscall.ENOSPC
					}
					return nil
				}))
			}
		})
		harness.StopMaintenance()
		fragments, tombstone := storetest.NewRecords(1, 12, blobstore.KindFragment, 1000), storetest.NewRecord(0, blobstore.KindTombstone, 0)
		storetest.PutRecords(t, harness, slices.Concat(fragments[:6], []blobstore.Record{tombstone}, fragments[6:])...)
		harness.expectSuccess(errors.Join(harness.SetValue("name", []byte("caught up")), harness.Drop(storetest.ListKeys(fragments))))
		if !canWriteState { // Only the index then shows the loss.
			harness.expectSuccess(harness.WriteCheckpoints())
		}
		refusesCheckpoints.Store(true)
		refusesState.Store(!canWriteState)
		sourcePath, _ := harness.LocateRecord(tombstone.Key)
		harness.expectSuccess(harness.CoalesceSegments())
		if path, _ := harness.LocateRecord(tombstone.Key); path == sourcePath {
			t.Fatal("the tombstone was not relocated")
		}
		harness.flipByte(tombstone.Key, 1)
		harness.restartWith(func() { refusesState.Store(false) })
		harness.expectValue("")
	}
}
