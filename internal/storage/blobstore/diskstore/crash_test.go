package diskstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

type workloadStep func(blobstore.Store) error

// buildWorkload exercises every kind of write, and returns the keys that it touches.
func buildWorkload() (steps []workloadStep, keys []blobstore.Key) {
	put := func(records ...blobstore.Record) workloadStep {
		keys = append(keys, storetest.ListKeys(records)...)
		return func(store blobstore.Store) error { return errors.Join(store.Put(records)...) }
	}
	drop := func(records ...blobstore.Record) workloadStep {
		return func(store blobstore.Store) error { return store.Drop(storetest.ListKeys(records)) }
	}
	reclaim := func(store blobstore.Store) error {
		if harness, isDisk := store.(*harness); isDisk {
			return harness.ReclaimSpace()
		}
		return nil
	}
	replicas := storetest.NewRecords(0, 4, blobstore.KindReplica, 9000)
	fragments := storetest.NewRecords(0, 4, blobstore.KindFragment, 5000)
	large := storetest.NewLargeReplica(10, 10_000)
	keys = append(keys, large.Key)
	return []workloadStep{
		put(replicas...), put(fragments...),
		func(store blobstore.Store) error { return storetest.StageRecord(store, large) },
		put(storetest.NewRecords(0, 3, blobstore.KindCommitMarker, 0)...),
		drop(replicas[0]), reclaim,
		put(storetest.NewRecord(1, blobstore.KindTombstone, 0)),
		put(storetest.NewRecord(2, blobstore.KindFragment, 6000)), reclaim,
		drop(large, replicas[2]), reclaim,
	}, keys
}

// buildModels returns the expected content before each step and after the last.
func buildModels(t *testing.T, steps []workloadStep) []*memorystore.Store {
	models := []*memorystore.Store{memorystore.New(memorystore.Options{})}
	for _, step := range steps {
		next := models[len(models)-1].Clone(memorystore.Options{})
		storetest.ExpectError(t, step(next), nil)
		models = append(models, next)
	}
	return models
}

// expectOneOf checks that each record is as in one of the models, and that the inventory agrees with the records.
func expectOneOf(t *testing.T, store blobstore.Store, keys []blobstore.Key, models ...*memorystore.Store) {
	t.Helper()
	observed := memorystore.New(memorystore.Options{})
	for _, key := range keys {
		actual, actualErr := storetest.ReadRange(store, key, 0, 0, -1)
		if !slices.ContainsFunc(models, func(model *memorystore.Store) bool {
			expected, expectedErr := storetest.ReadRange(model, key, 0, 0, -1)
			return errors.Is(actualErr, expectedErr) && bytes.Equal(actual, expected)
		}) {
			t.Fatalf("%s: actualBytes=%d actualError=%v matches no model", key.GetLabel(), len(actual), actualErr)
		}
		if actualErr == nil {
			storetest.PutRecords(t, observed, blobstore.Record{Key: key, Payload: actual})
		}
	}
	expectSameContent(t, store, observed)
}

func withInjector(inject func(errorfs.Op) error) func(*diskstore.Options) {
	return func(options *diskstore.Options) {
		options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(inject))
	}
}

func getSampleStride() int {
	if isRaceBuild {
		return 23
	}
	return 1
}

func isWrite(op errorfs.Op) bool { return op.Kind.ReadOrWrite() == errorfs.OpIsWrite }

func TestCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	steps, keys := buildWorkload()
	models := buildModels(t, steps)
	type crashImage struct {
		*vfs.MemFS
		stepIndex int
	}
	var mutex sync.Mutex
	var images []crashImage
	var harness *harness
	stepIndex := -1
	harness = newMemoryHarness(t, diskstore.WithResidentLimit(1), withInjector(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isWrite(op) && stepIndex >= 0 {
			for _, unsyncedPercent := range []int{0, 50} {
				images = append(images, crashImage{harness.cloneCrashImage(unsyncedPercent, uint64(len(images))), stepIndex})
			}
		}
		return nil
	}))
	setStepIndex := func(index int) {
		mutex.Lock()
		defer mutex.Unlock()
		stepIndex = index
	}
	for index, step := range steps {
		setStepIndex(index)
		harness.expectSuccess(step(harness))
	}
	setStepIndex(-1)
	if len(images) < 200 {
		t.Fatalf("imageCount=%d: the workload has too few crash points", len(images))
	}
	for index := 0; index < len(images); index += getSampleStride() {
		image := images[index]
		harness.restartFrom(image.MemFS)
		expectOneOf(t, harness, keys, models[image.stepIndex], models[image.stepIndex+1])
		harness.expectSuccess(errors.Join(steps[image.stepIndex](harness), harness.ReclaimSpace()))
		expectSameContent(t, harness, models[image.stepIndex+1])
	}
}

// TestErrorAtEveryWrite fails one file operation at a time, MANIFEST writes included. Whatever was
// acknowledged must be there once the disk works again.
func TestErrorAtEveryWrite(t *testing.T) {
	t.Parallel()
	steps, keys := buildWorkload()
	models := buildModels(t, steps)
	for _, injectedErr := range []error{syscall.EIO, syscall.ENOSPC} {
		for failingIndex, isReached := int64(1), true; isReached; failingIndex += int64(getSampleStride()) {
			var remainingCount atomic.Int64
			harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
				// A failed Close in errorfs leaks the file, which MemFS reports by a panic.
				if isWrite(op) && op.Kind != errorfs.OpFileClose && remainingCount.Add(-1) == 0 {
					return fmt.Errorf("path=%q: %w", op.Path, injectedErr)
				}
				return nil
			}))
			remainingCount.Store(failingIndex)
			stepIndex, stepErr := -1, error(nil)
			for stepIndex+1 < len(steps) && remainingCount.Load() > 0 {
				stepIndex++
				stepErr = steps[stepIndex](harness)
			}
			isReached = remainingCount.Swap(0) <= 0
			harness.crashAndRestart()
			if stepErr != nil || !isReached {
				expectOneOf(t, harness, keys, models[stepIndex], models[stepIndex+1])
			} else {
				expectOneOf(t, harness, keys, models[stepIndex+1])
			}
			harness.expectSuccess(harness.Close())
		}
	}
}

func TestFailedSyncIsNeverAcknowledged(t *testing.T) {
	var isFailing atomic.Bool
	losses := make(chan []blobstore.Key, 1)
	harness := newMemoryHarness(t, func(options *diskstore.Options) { options.OnLoss = func(keys []blobstore.Key) { losses <- keys } },
		withInjector(func(op errorfs.Op) error {
			if isFailing.Load() && op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "capacity") {
				return syscall.EIO
			}
			return nil
		}))
	replica, fragments := storetest.NewRecord(1, blobstore.KindReplica, 100), storetest.NewRecords(1, 2, blobstore.KindFragment, 100)
	storetest.PutRecords(t, harness, replica, fragments[0])
	harness.expectSuccess(harness.SetValue("name", []byte("value")))

	isFailing.Store(true)
	storetest.ExpectError(t, harness.Put(fragments[1:])[0], blobstore.ErrUnavailable)
	isFailing.Store(false)
	storetest.ExpectError(t, harness.Put(fragments[1:])[0], blobstore.ErrUnavailable) // A later fsync would prove nothing.
	if keys, usage := <-losses, harness.GetUsage(); keys != nil || usage.Capacity.FailedVolumeCount != 1 || usage.FragmentCount != 0 {
		t.Errorf("lostKeys=%v usage=%+v, expected one failed volume", keys, usage)
	}
	harness.expectValue("")
	harness.expectMissing(fragments...)
	storetest.ExpectRecords(t, harness, replica)
	storetest.PutRecords(t, harness, storetest.NewRecord(5, blobstore.KindTombstone, 0))
}

func TestDeadDiskFailsVolumeAndDeletesNothing(t *testing.T) {
	var injectedErr atomic.Pointer[syscall.Errno]
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if err := injectedErr.Load(); err != nil && op.Kind == errorfs.OpFileReadAt {
			return *err
		}
		return nil
	}))
	record := storetest.NewRecord(1, blobstore.KindFragment, 100)
	storetest.PutRecords(t, harness, record)
	for expectedFailedCount, errno := range []syscall.Errno{syscall.ENOMEM, syscall.EIO} {
		injectedErr.Store(&errno)
		storetest.ExpectError(t, harness.Verify(record.Key), blobstore.ErrUnavailable)
		if actualCount := harness.GetUsage().Capacity.FailedVolumeCount; actualCount != expectedFailedCount {
			t.Errorf("errno=%v actualFailedCount=%d expectedFailedCount=%d", errno, actualCount, expectedFailedCount)
		}
	}
	storetest.ExpectError(t, harness.Drop([]blobstore.Key{record.Key}), blobstore.ErrUnavailable)
	harness.crashAndRestart()
	storetest.ExpectRecords(t, harness, record)
}

func TestGroupCommitSharesOneSync(t *testing.T) {
	const writerCount = 8
	var syncCount atomic.Int64
	var harness *harness
	harness = newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".segment") && syncCount.Add(1) == 1 {
			testsupport.WaitUntil(t, time.Minute, "the other writers are queued", func() bool { return harness.CountQueuedRecords() == 2*(writerCount-1) })
		}
		return nil
	}))
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			if err := errors.Join(harness.Put(storetest.NewRecords(2*index, 2, blobstore.KindFragment, 550))...); err != nil {
				t.Error(err)
			}
		})
		testsupport.WaitUntil(t, time.Minute, "the first writer syncs", func() bool { return syncCount.Load() > 0 })
	}
	writers.Wait()
	if actualCount := syncCount.Load(); actualCount != 2 {
		t.Errorf("actualSyncCount=%d expectedSyncCount=2", actualCount)
	}
}
