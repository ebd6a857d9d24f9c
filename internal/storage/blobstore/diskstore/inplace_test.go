package diskstore_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// unallocatableStore has one volume, on which no file can be created while isFull is set. It runs no maintenance.
type unallocatableStore struct {
	*harness
	isFull      atomic.Bool
	onOperation atomic.Pointer[func(errorfs.Op) error]
	// videos has a fragment, a fragment with a commit marker, an inline replica, a replica in a blob, and two live neighbors.
	videos [][]blobstore.Record
}

const overwrittenVideoCount = 4

func newUnallocatableStore(t *testing.T, isCheckpointed bool, configure ...func(*diskstore.Options)) *unallocatableStore {
	store := &unallocatableStore{videos: [][]blobstore.Record{
		{storetest.NewRecord(0, blobstore.KindFragment, 9000)},
		{storetest.NewRecord(1, blobstore.KindFragment, 33), storetest.NewRecord(1, blobstore.KindCommitMarker, 0)},
		{storetest.NewRecord(2, blobstore.KindReplica, 5000)},
		{storetest.NewLargeReplica(3, 10_000)},
		{storetest.NewRecord(4, blobstore.KindFragment, 700)},
		{storetest.NewRecord(5, blobstore.KindFragment, 700)},
	}}
	store.harness = newDiskHarness(t, append(configure, withEraseWithin(1), func(options *diskstore.Options) {
		options.FastDirectories = nil
		options.WrapFileSystem = func(base vfs.FS) vfs.FS { return errorfs.Wrap(base, errorfs.InjectorFunc(store.injectError)) }
	})...)
	store.StopMaintenance()
	storetest.PutRecords(t, store, slices.Concat(store.videos[0], store.videos[4], store.videos[1], store.videos[2])...)
	store.expectSuccess(storetest.StageRecord(store, store.videos[3][0]))
	storetest.PutRecords(t, store, store.videos[5]...)
	store.expectSuccess(store.SetValue("name", []byte("caught up")))
	store.isFull.Store(!isCheckpointed)
	store.restartStore(func() { store.isFull.Store(true) }) // The next record needs a new segment.
	return store
}

func (store *unallocatableStore) injectError(op errorfs.Op) error {
	if onOperation := store.onOperation.Load(); onOperation != nil {
		if err := (*onOperation)(op); err != nil {
			return err
		}
	}
	if op.Kind == errorfs.OpCreate && store.isFull.Load() {
		return syscall.ENOSPC
	}
	return nil
}

func (store *unallocatableStore) restartStore(change func()) {
	store.restartWith(change)
	store.StopMaintenance()
}

func (store *unallocatableStore) getTombstone(videoIndex int) blobstore.Record {
	return createTombstones(store.videos[videoIndex])[0]
}

func (store *unallocatableStore) deleteVideo(videoIndex int) error {
	return store.Put([]blobstore.Record{store.getTombstone(videoIndex)})[0]
}

// expectDeletedCount expects the first videos to be deleted, and the others intact. One more may be deleted if isNextPending is set.
func (store *unallocatableStore) expectDeletedCount(deletedCount int, isNextPending bool) {
	store.t.Helper()
	if isNextPending && store.Verify(store.getTombstone(deletedCount).Key) == nil {
		deletedCount++
	}
	for index, records := range store.videos {
		if index < deletedCount {
			storetest.ExpectRecords(store.t, store, store.getTombstone(index))
			storetest.ExpectError(store.t, store.Verify(records[0].Key), blobstore.ErrDeleted)
		} else {
			storetest.ExpectRecords(store.t, store, records...)
		}
	}
	store.expectRecordCount(int64(len(store.videos) - deletedCount))
	store.expectValue("caught up")
}

// fileImage is what a tombstone in place and an erasure can change of a file.
type fileImage struct {
	content []byte
	mode    fs.FileMode
}

func (store *unallocatableStore) readImages() map[string]fileImage {
	directory, images := store.options.CapacityDirectories[0], map[string]fileImage{}
	for _, path := range slices.Concat(store.listFiles(directory, ".segment"), store.listFiles(directory, ".blob"), []string{directory + "/IDENTITY"}) {
		info, err := os.Stat(path)
		store.expectSuccess(err)
		images[path] = fileImage{store.readFile(path), info.Mode()}
	}
	return images
}

// restoreImages keeps the other files, because a copy of those would make the start rebuild the index.
func (store *unallocatableStore) restoreImages(images map[string]fileImage) {
	for path, image := range images {
		store.expectSuccess(errors.Join(os.WriteFile(path, image.content, 0o600), os.Chmod(path, image.mode)))
	}
}

// A power loss keeps the content and the mode of each file either as they were last synced, or as they are.
func TestPowerLossAtEveryStepOfTombstonesInPlace(t *testing.T) {
	t.Parallel()
	type crashImage struct {
		files         map[string]fileImage
		deletedCount  int
		isNextPending bool
	}
	for _, isCheckpointed := range []bool{false, true} {
		store := newUnallocatableStore(t, isCheckpointed)
		var crashes []crashImage
		synced, deletedCount, isNextPending := store.readImages(), 0, false
		recordCrashes := func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileWriteAt && op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData {
				return nil
			}
			current := store.readImages()
			for flags := range 4 {
				files := maps.Clone(current)
				for path, file := range current {
					files[path] = fileImage{[]fileImage{file, synced[path]}[flags&1].content, []fileImage{file, synced[path]}[flags>>1].mode}
				}
				crashes = append(crashes, crashImage{files, deletedCount, isNextPending})
			}
			if file, exists := current[op.Path]; exists && op.Kind == errorfs.OpFileSync {
				synced[op.Path] = file
			} else if exists && op.Kind == errorfs.OpFileSyncData {
				synced[op.Path] = fileImage{file.content, synced[op.Path].mode}
			}
			return nil
		}
		store.onOperation.Store(&recordCrashes)
		for deletedCount < overwrittenVideoCount {
			isNextPending = true
			store.expectSuccess(store.deleteVideo(deletedCount))
			deletedCount, isNextPending = deletedCount+1, false
			store.expectSuccess(recordCrashes(errorfs.Op{Kind: errorfs.OpFileWriteAt}))
			if err := store.ReclaimSpace(); !errors.Is(err, blobstore.ErrFull) {
				store.expectSuccess(err)
			}
		}
		store.onOperation.Store(nil)
		if len(crashes) < 4*3*overwrittenVideoCount {
			t.Fatalf("crashCount=%d: the workload has too few crash points", len(crashes))
		}
		for _, crash := range crashes {
			store.restartStore(func() { store.restoreImages(crash.files) })
			store.expectDeletedCount(crash.deletedCount, crash.isNextPending)
		}
	}
}

func TestTombstonesInPlaceSurviveCheckpointRebuildAndCompaction(t *testing.T) {
	t.Parallel()
	for _, isCheckpointed := range []bool{false, true} {
		store := newUnallocatableStore(t, isCheckpointed)
		for index := range overwrittenVideoCount {
			store.expectSuccess(store.deleteVideo(index))
		}
		storetest.ExpectError(t, store.Put(store.videos[0])[0], blobstore.ErrDeleted)
		store.restartStore(func() {})
		storetest.ExpectError(t, store.ReclaimSpace(), blobstore.ErrFull)
		for index, records := range store.videos[:overwrittenVideoCount] {
			if hasBytes, err := store.HasBytes(records[0].ID); hasBytes || err != nil || store.hasPayloadBytes(records[0]) {
				t.Errorf("videoIndex=%d is not erased: hasBytes=%t err=%v", index, hasBytes, err)
			}
		}
		store.isFull.Store(false)
		for _, change := range []func(){func() {}, store.removeIndexes, func() {}, store.removeIndexes} {
			store.restartStore(change)
			store.expectDeletedCount(overwrittenVideoCount, false)
			store.expectSuccess(store.ReclaimSpace())
		}
	}
}

// The append of the tombstone lacks space, and that of the drops would not. Compacting a drop voids the header of its target.
func TestDropsSpareTombstoneInPlace(t *testing.T) {
	t.Parallel()
	store := newUnallocatableStore(t, true)
	store.onOperation.Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".segment") {
			store.isFull.Store(false)
		}
		return nil
	}))
	store.expectSuccess(errors.Join(store.deleteVideo(1), store.ReclaimSpace()))
	store.restartStore(store.removeIndexes)
	storetest.ExpectRecords(t, store, store.getTombstone(1))
}

// A power loss can tear the header. The index then lists the old record, whether or not the delete was acknowledged.
func TestCorruptTombstoneInPlaceClearsValues(t *testing.T) {
	t.Parallel()
	for _, isCheckpointed := range []bool{false, true} {
		store := newUnallocatableStore(t, isCheckpointed)
		store.expectSuccess(store.deleteVideo(0))
		store.flipByte(store.getTombstone(0).Key, diskstore.HeaderBytes-1)
		store.restartStore(func() {})
		store.expectValue("")
		storetest.ExpectRecords(t, store, slices.Concat(store.videos[1:]...)...)
	}
}

func TestErrorAtEveryStepOfTombstoneInPlace(t *testing.T) {
	t.Parallel()
	for _, injectedErr := range []error{syscall.EIO, syscall.ENOSPC} {
		for failingIndex, isReached := int64(1), true; isReached; failingIndex++ {
			store := newUnallocatableStore(t, true)
			var remainingCount atomic.Int64
			remainingCount.Store(failingIndex)
			store.onOperation.Store(new(func(op errorfs.Op) error {
				if isWrite(op) && op.Kind != errorfs.OpFileClose && remainingCount.Add(-1) == 0 {
					return fmt.Errorf("path=%q: %w", op.Path, injectedErr)
				}
				return nil
			}))
			deleteErr := store.deleteVideo(0)
			isReached = remainingCount.Swap(0) <= 0
			_ = store.Close() // The volume may have failed.
			store.openStore()
			store.StopMaintenance()
			if deleteErr == nil {
				store.expectDeletedCount(1, false)
			} else {
				store.expectDeletedCount(0, true)
			}
			store.expectSuccess(store.Close())
		}
	}
}

// Release 0.5.0 would start without the tombstone. The raise has only the page of the write probe for its backup.
func TestTombstonesInPlaceNeedTheirFormatVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := newUnallocatableStore(t, true, func(options *diskstore.Options) { options.FormatVersion = clustermap.FormatVersion2 })
		probePath := filepath.Join(store.options.CapacityDirectories[0], "PROBE")
		store.expectSuccess(os.WriteFile(probePath, make([]byte, limitedPageBytes), 0o600))
		store.onOperation.Store(new(func(errorfs.Op) error {
			_, err := os.Stat(probePath)
			store.isFull.Store(err == nil)
			return nil
		}))
		storetest.ExpectError(t, store.deleteVideo(0), blobstore.ErrFull)
		store.expectSuccess(store.RaiseFormatVersion(clustermap.FormatVersion3))
		store.onOperation.Store(nil)
		store.isFull.Store(true)
		store.expectSuccess(store.deleteVideo(0))
		store.restartStore(func() {})
		store.expectDeletedCount(1, false)
		store.expectSuccess(store.Close())
		time.Sleep(time.Minute)
	})
}

// With a region down, the delete of a hot video needs the candidates that have no replica.
func TestDeleteSucceedsWithoutFreeBytesOrARecord(t *testing.T) {
	t.Parallel()
	store := newUnallocatableStore(t, true)
	absent := storetest.NewRecord(len(store.videos), blobstore.KindReplica, 100)
	knownbug.ExpectFailure(t, store.Put(createTombstones([]blobstore.Record{absent}))[0])
}

// A tombstone expires on a holder that is no candidate. Its drop is in the tail, and the checkpoint has the overwritten fragment.
func TestDroppedTombstoneInPlaceStaysDropped(t *testing.T) {
	t.Parallel()
	for _, isCheckpointed := range []bool{false, true} {
		store := newUnallocatableStore(t, isCheckpointed)
		store.expectSuccess(store.deleteVideo(0))
		store.isFull.Store(false)
		store.expectSuccess(store.Drop([]blobstore.Key{store.getTombstone(0).Key}))
		store.isFull.Store(true)
		store.restartStore(func() {})
		store.expectMissing(store.getTombstone(0), store.videos[0][0])
		store.expectValue("caught up")
	}
}

// No relocation is possible, so the pages become free only if the expired tombstones split no run.
func TestExpiredTombstonesInPlaceFreeTheirPages(t *testing.T) {
	t.Parallel()
	for _, isCheckpointed := range []bool{false, true} {
		store := newUnallocatableStore(t, true)
		fragments := storetest.NewRecords(100, 100, blobstore.KindFragment, 1000)
		tombstones := createTombstones(fragments)
		store.isFull.Store(false)
		storetest.PutRecords(t, store, fragments...)
		path, _ := store.LocateRecord(fragments[0].Key)
		store.restartStore(func() {})
		store.isFull.Store(true)
		storetest.PutRecords(t, store, tombstones...)
		store.isFull.Store(!isCheckpointed)
		store.restartStore(func() { store.isFull.Store(true) })
		store.expectSuccess(store.Evict(storetest.ListKeys(tombstones)))
		storetest.ExpectError(t, store.ReclaimSpace(), blobstore.ErrFull)
		if allocatedBytes := measureAllocatedBytes(t, path); !isCheckpointed && allocatedBytes > 3*limitedPageBytes {
			t.Errorf("allocatedBytes=%d, expected at most 3 pages", allocatedBytes)
		}
		store.restartStore(func() {}) // A tombstone of the checkpoint within a void record would count as lost.
		store.expectDeletedCount(0, false)
	}
}
