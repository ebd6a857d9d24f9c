package diskstore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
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

// logHistory applies random operations, none of which damages a segment.
type logHistory struct {
	*harness
	random           *rand.Rand
	isLogFull        atomic.Bool
	isReclaiming     atomic.Bool
	shouldTearCommit atomic.Bool
	writesUntilCrash atomic.Int64
	crashImage       atomic.Pointer[vfs.MemFS]
}

func (history *logHistory) injectFault(op errorfs.Op) error {
	if isWrite(op) && history.writesUntilCrash.Add(-1) == 0 {
		unsyncedPercent := 50
		if history.isReclaiming.Load() { // A header that is torn while compaction voids it is corrupt, for every release.
			unsyncedPercent = 100 * (len(op.Path) % 2)
		}
		history.crashImage.Store(history.cloneCrashImage(unsyncedPercent, uint64(len(op.Path))))
	}
	if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".segment") && history.shouldTearCommit.Swap(false) {
		history.crashImage.Store(history.cloneCrashImage(70, history.random.Uint64()))
	}
	if history.isLogFull.Load() && op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".segment") {
		return syscall.ENOSPC
	}
	return nil
}

func (history *logHistory) openImage(image *vfs.MemFS) {
	history.expectSuccess(history.Close())
	history.memory, history.options.FileSystem = image, linkLockingFileSystem{image, &history.linkMutex}
	if history.random.IntN(2) == 0 {
		history.removeIndexes()
	}
	withInjector(history.injectFault)(&history.options)
	history.openStore()
	history.StopMaintenance()
	history.expectValue("value")
}

// expectSuccessOrFull allows for a volume that refuses payloads after an injected ENOSPC.
func (history *logHistory) expectSuccessOrFull(err error) {
	if !errors.Is(err, blobstore.ErrFull) {
		history.expectSuccess(err)
	}
}

func (history *logHistory) runOperation() {
	kinds := []blobstore.Kind{blobstore.KindReplica, blobstore.KindFragment, blobstore.KindTombstone}
	var keys []blobstore.Key
	videoNumber := history.random.IntN(2)
	for _, kind := range kinds {
		keys = append(keys, storetest.NewRecord(videoNumber, kind, 1).Key)
	}
	records := storetest.NewRecords(2, 12, blobstore.KindFragment, 1500)
	switch history.random.IntN(10) {
	case 9: // The crash leaves gaps between the records of one commit.
		history.expectSuccess(history.Drop(storetest.ListKeys(records)))
		history.shouldTearCommit.Store(true)
		history.expectSuccessOrFull(errors.Join(history.Put(records)...))
		history.shouldTearCommit.Store(false)
	case 0, 1, 2:
		history.expectSuccess(history.Drop(keys))
		record := storetest.NewRecord(videoNumber, kinds[history.random.IntN(len(kinds))], 70_000)
		history.expectSuccessOrFull(history.Put([]blobstore.Record{record})[0])
		if history.random.IntN(2) == 0 {
			history.expectSuccess(history.WriteCheckpoints())
		}
	case 3:
		history.expectSuccess(history.Drop(keys))
		history.expectSuccessOrFull(storetest.StageRecord(history, storetest.NewRecord(videoNumber, blobstore.KindReplica, 5000)))
	case 4:
		history.expectSuccess(history.Drop(append(keys, storetest.ListKeys(records)...)))
	case 5, 6: // These drops are not logged.
		history.isLogFull.Store(true)
		history.expectSuccess(history.Evict(keys[:2]))
		history.isLogFull.Store(false)
		fallthrough
	default:
		history.isReclaiming.Store(true)
		history.expectSuccess(history.ReclaimSpace())
		history.isReclaiming.Store(false)
	}
	if history.random.IntN(3) == 0 {
		history.expectSuccess(history.SetValue("name", []byte("value")))
	}
}

// runProcess returns the files after a few operations and a shutdown or a crash.
func (history *logHistory) runProcess() *vfs.MemFS {
	if history.random.IntN(2) == 0 {
		history.writesUntilCrash.Store(1 + history.random.Int64N(60))
	}
	for range 1 + history.random.IntN(3) {
		history.runOperation()
	}
	history.writesUntilCrash.Store(0)
	if history.random.IntN(3) == 0 {
		history.expectSuccess(history.Close())
	}
	if image := history.crashImage.Swap(nil); image != nil {
		return image
	}
	return history.cloneCrashImage(0, 0)
}

func TestIntactLogIsNeverTruncated(t *testing.T) {
	t.Parallel()
	const seedCount, processCount = 100, 30
	for seed := 0; seed < seedCount; seed += 2*getSampleStride() - 1 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			history := &logHistory{harness: newMemoryHarness(t), random: rand.New(rand.NewPCG(uint64(seed), 0))}
			history.expectSuccess(history.SetValue("name", []byte("value")))
			image := history.cloneCrashImage(0, 0)
			for range processCount {
				history.openImage(image)
				image = history.runProcess()
			}
		})
	}
}

// The rebuild of a long log writes a checkpoint that is older than the one before the rebuild.
func TestCrashAfterLongRebuildIsNoTruncation(t *testing.T) {
	t.Parallel()
	if isRaceBuild {
		t.Skip("too slow with Pebble's invariant checks")
	}
	harness := newMemoryHarness(t)
	putSyntheticFragments(t, harness, 0, diskstore.MaxReplayRecordCount+1000)
	harness.restartWith(func() {})
	last := storetest.NewRecord(0, blobstore.KindTombstone, 0)
	storetest.PutRecords(t, harness, last)
	harness.expectSuccess(errors.Join(harness.SetValue("name", []byte("value")), harness.Drop([]blobstore.Key{last.Key}), harness.ReclaimSpace()))
	harness.restartWith(harness.removeIndexes)
	harness.crashAndRestart()
	harness.expectValue("value")
}
