package diskstore_test

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

const hardDiskLatency, flashLatency = 10 * time.Millisecond, 100 * time.Microsecond

// timedHarness has segments whose reads and fsyncs take simulated time, one after the other.
type timedHarness struct {
	*harness
	fragment             blobstore.Record
	readCount, syncCount atomic.Int64
	callers              sync.WaitGroup
}

// runOnTimedDisk starts test just after a view has started.
func runOnTimedDisk(t *testing.T, latency time.Duration, test func(*testing.T, *timedHarness)) {
	synctest.Test(t, func(t *testing.T) {
		timed := &timedHarness{fragment: storetest.NewRecord(0, blobstore.KindFragment, 100)}
		counts := map[errorfs.OpKind]*atomic.Int64{errorfs.OpFileReadAt: &timed.readCount, errorfs.OpFileSyncData: &timed.syncCount}
		actuator := make(chan struct{}, 1)
		timed.harness = newMemoryHarness(t, func(options *diskstore.Options) {
			options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if count := counts[op.Kind]; count != nil && strings.HasSuffix(op.Path, ".segment") {
					count.Add(1)
					actuator <- struct{}{}
					time.Sleep(latency)
					<-actuator
				}
				return nil
			}))
		})
		storetest.PutRecords(t, timed, timed.fragment)
		timed.expectSuccess(timed.readFragment(diskqueue.ClassStart))
		timed.readCount.Store(0)
		timed.syncCount.Store(0)
		defer timed.callers.Wait()
		test(t, timed)
	})
}

func (timed *timedHarness) readFragment(class diskqueue.Class) error {
	_, owner, err := timed.ReadRange(blobstore.Range{Key: timed.fragment.Key, Profile: timed.fragment.Profile, Length: -1, Class: class})
	owner.Release()
	return err
}

func TestStartOvertakesViewsAndVerifications(t *testing.T) {
	runOnTimedDisk(t, hardDiskLatency, func(t *testing.T, timed *timedHarness) {
		for range 50 {
			timed.callers.Go(func() { timed.expectSuccess(timed.readFragment(diskqueue.ClassView)) })
			timed.callers.Go(func() { timed.expectSuccess(timed.Verify(timed.fragment.Key)) })
		}
		synctest.Wait()
		backlog := timed.GetDiskBacklog()
		startedAt := time.Now()
		timed.expectSuccess(timed.readFragment(diskqueue.ClassStart))
		if latency := time.Since(startedAt); latency > 2*hardDiskLatency || backlog < 49*hardDiskLatency || backlog > 50*hardDiskLatency {
			t.Errorf("latency=%v backlog=%v", latency, backlog)
		}
	})
}

func TestFullDiskQueueRefusesReadsAndLosesNothing(t *testing.T) {
	runOnTimedDisk(t, hardDiskLatency, func(t *testing.T, timed *timedHarness) {
		for range 1 + diskqueue.MaxWaitingCount {
			timed.callers.Go(func() { timed.expectSuccess(timed.readFragment(diskqueue.ClassView)) })
		}
		synctest.Wait()
		storetest.ExpectError(t, timed.readFragment(diskqueue.ClassView), blobstore.ErrStalled)
		timed.expectSuccess(timed.readFragment(diskqueue.ClassStart))
	})
}

func TestOnlyBackgroundCommitsToABusyHardDiskAreDeferred(t *testing.T) {
	const putCount, putInterval = 10, 20 * time.Millisecond
	for name, testCase := range map[string]struct {
		latency, idleTime time.Duration
		lastKind          blobstore.Kind
		expectedSyncCount int64
		maxDuration       time.Duration
	}{
		"a busy hard disk":  {hardDiskLatency, 0, blobstore.KindCommitMarker, 1, 600 * time.Millisecond},
		"until a tombstone": {hardDiskLatency, 0, blobstore.KindTombstone, 1, putCount * putInterval},
		"an idle hard disk": {hardDiskLatency, 2 * time.Second, blobstore.KindCommitMarker, putCount, putCount * putInterval},
		"flash":             {flashLatency, 0, blobstore.KindCommitMarker, putCount, putCount * putInterval},
	} {
		runOnTimedDisk(t, testCase.latency, func(t *testing.T, timed *timedHarness) {
			time.Sleep(testCase.idleTime)
			startedAt := time.Now()
			for index := 1; index < putCount; index++ {
				timed.callers.Go(func() { storetest.PutRecords(t, timed, storetest.NewRecord(index, blobstore.KindFragment, 100)) })
				time.Sleep(putInterval)
			}
			storetest.PutRecords(t, timed, storetest.NewRecord(putCount, testCase.lastKind, 0))
			timed.callers.Wait()
			if timed.syncCount.Load() != testCase.expectedSyncCount || time.Since(startedAt) > testCase.maxDuration {
				t.Errorf("%s: syncCount=%d duration=%v", name, timed.syncCount.Load(), time.Since(startedAt))
			}
		})
	}
}

func TestHardDiskVerifiesAdjacentFragmentsInOneRead(t *testing.T) {
	runOnTimedDisk(t, hardDiskLatency, func(t *testing.T, timed *timedHarness) {
		first := storetest.NewRecord(1, blobstore.KindFragment, 600_000)
		second := storetest.NewRecord(2, blobstore.KindFragment, 600_000)
		storetest.PutRecords(t, timed, first, second)
		timed.expectSuccess(errors.Join(timed.VerifyAll([]blobstore.Key{second.Key, first.Key})...))
		if readCount := timed.readCount.Load(); readCount != 1 {
			t.Errorf("readCount=%d, expected 1", readCount)
		}
	})
}

func TestLargeFragmentOnHardDiskReadsBackThroughItsWindows(t *testing.T) {
	t.Parallel()
	const payloadBytes, rangeBytes = 9_000_000, 300_000
	harness := newDiskHarness(t)
	harness.AssumeHardDisks()
	fragment := storetest.NewRecord(1, blobstore.KindFragment, payloadBytes)
	storetest.PutRecords(t, harness, fragment)
	path, _ := harness.LocateRecord(fragment.Key)
	segment, err := os.Open(path)
	harness.expectSuccess(err)
	harness.expectSuccess(errors.Join(unix.Fadvise(int(segment.Fd()), 0, 0, unix.FADV_DONTNEED), segment.Close()))
	var readers sync.WaitGroup
	for offset := int64(0); offset < payloadBytes; offset += rangeBytes {
		readers.Go(func() {
			actual, err := storetest.ReadRange(harness, fragment.Key, fragment.Profile, offset, rangeBytes)
			if err != nil || !bytes.Equal(actual, fragment.Payload[offset:][:rangeBytes]) {
				t.Errorf("offset=%d: wrong bytes, or err=%v", offset, err)
			}
		})
	}
	readers.Wait()
	harness.expectSuccess(harness.Verify(fragment.Key))
}
