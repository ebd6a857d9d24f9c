package diskstore_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func (harness *harness) expectIncomplete(expected bool) {
	harness.t.Helper()
	if value, err := harness.GetValue(blobstore.IncompleteValueName); err != nil || (value != nil) != expected {
		harness.t.Fatalf("value=%v err=%v, expected isIncomplete=%t", value, err, expected)
	}
}

func TestStoreServesBeforeLateVolumeJoins(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stalled", "rebuilding", "rebuilding with a corrupt header"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isSlow atomic.Bool
			disk, returns, model := &observedDisk{}, make(chan struct{}, 1), memorystore.New(memorystore.Options{})
			harness := newMemoryHarness(t, disk.wrapFileSystem, withSecondCapacityVolume, withInjector(func(op errorfs.Op) error {
				if isSlow.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, secondDirectory) {
					time.Sleep(time.Second)
				}
				return nil
			}))
			putToBoth := func(records ...blobstore.Record) {
				storetest.PutRecords(t, harness, records...)
				storetest.PutRecords(t, model, records...)
			}
			fragments, isCorrupt := storetest.NewRecords(0, 200, blobstore.KindFragment, 30_000), strings.HasSuffix(name, "header")
			harness.putSeparately(fragments)
			putToBoth(fragments...)
			harness.expectSuccess(harness.SetValue("name", []byte("value")))
			resume := func() { isSlow.Store(false) }
			harness.restartWith(func() {
				harness.options.MaxStartDelay, harness.options.OnVolumeChange = time.Millisecond, func() { returns <- struct{}{} }
				if isCorrupt {
					harness.overwriteBytes(harness.listFiles(secondDirectory, ".segment")[0], 0, []byte{0})
				}
				if isSlow.Store(name != "stalled"); isSlow.Load() {
					harness.expectSuccess(harness.memory.RemoveAll(secondDirectory + "/index"))
				} else {
					resume = disk.stallDirectory(t, secondDirectory, true)
				}
			})
			harness.expectFailedVolumeCount(1)
			harness.expectValue("value")
			harness.expectIncomplete(true)
			putToBoth(slices.Concat(fragments[:50], storetest.NewRecords(50, 20, blobstore.KindTombstone, 0))...)

			resume()
			<-returns
			harness.expectValue("value")
			harness.expectIncomplete(isCorrupt)
			expectSameContent(t, harness, model)
		})
	}
}

func TestDiskThatIsMountedAfterTheStartJoins(t *testing.T) {
	t.Parallel()
	harness := newMemoryHarness(t, withSecondCapacityVolume)
	model := memorystore.New(memorystore.Options{})
	fragments := storetest.NewRecords(0, 40, blobstore.KindFragment, 3000)
	harness.putSeparately(fragments)
	storetest.PutRecords(t, model, fragments...)
	returns := make(chan struct{}, 1)
	harness.restartWith(func() {
		harness.options.OnVolumeChange = func() { returns <- struct{}{} }
		harness.expectSuccess(harness.memory.Rename(secondDirectory, "/unmounted"))
	})
	harness.expectFailedVolumeCount(1)
	tombstones := storetest.NewRecords(0, 20, blobstore.KindTombstone, 0)
	storetest.PutRecords(t, harness, tombstones...)
	storetest.PutRecords(t, model, tombstones...)

	harness.expectSuccess(harness.memory.Rename("/unmounted", secondDirectory))
	select {
	case <-returns:
	case <-time.After(2 * time.Minute):
		t.Fatal("the mounted volume has not joined")
	}
	harness.expectFailedVolumeCount(0)
	expectSameContent(t, harness, model)
}

func TestMutationsDuringJoinAreReconciled(t *testing.T) {
	t.Parallel()
	var isArmed atomic.Bool
	reached, resume, returns := make(chan struct{}), make(chan struct{}), make(chan struct{}, 1)
	harness := newMemoryHarness(t, withSecondCapacityVolume, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "/data/capacity/0") && isArmed.CompareAndSwap(true, false) {
			close(reached)
			<-resume
		}
		return nil
	}))
	fragments, model := storetest.NewRecords(0, 60, blobstore.KindFragment, 100), memorystore.New(memorystore.Options{})
	var lastGroup, changes []blobstore.Record
	for index, record := range fragments {
		switch {
		case record.ID.GetGroup() == storetest.GroupCount-1:
			lastGroup = append(lastGroup, record)
		case index%2 == 0:
			changes = append(changes, record)
		default:
			changes = append(changes, storetest.NewRecord(index, blobstore.KindTombstone, 0))
		}
	}
	storetest.PutRecords(t, harness, fragments...)
	harness.restartWithRename(secondDirectory, "/unmounted")
	storetest.PutRecords(t, harness, lastGroup...)
	harness.options.MaxStartDelay, harness.options.OnVolumeChange = time.Millisecond, func() { returns <- struct{}{} }
	isArmed.Store(true)
	harness.restartWithRename("/unmounted", secondDirectory)

	<-reached // The scan has passed the other groups, and verifies a duplicate of the last one.
	storetest.PutRecords(t, harness, changes...)
	close(resume)
	<-returns
	storetest.PutRecords(t, model, slices.Concat(fragments, changes)...)
	expectSameContent(t, harness, model)
}
