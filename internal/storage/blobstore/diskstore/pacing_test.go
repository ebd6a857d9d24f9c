package diskstore_test

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

const reclamationStepDuration = time.Millisecond

// traceReclamation drops the first droppedCount of 2,000 fragments, and returns the time from then to each later
// operation of the given kind on their segment. Each such operation takes reclamationStepDuration.
func traceReclamation(t *testing.T, droppedCount int, kind errorfs.OpKind, changes ...func(*diskstore.Options)) (offsets []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		droppedAt := time.Now()
		withTracing := withInjector(func(op errorfs.Op) error {
			if offset := time.Since(droppedAt); offset > 0 && op.Kind == kind && strings.HasSuffix(op.Path, "0000000001.segment") {
				mutex.Lock()
				offsets = append(offsets, offset)
				mutex.Unlock()
				time.Sleep(reclamationStepDuration)
			}
			return nil
		})
		harness := newMemoryHarness(t, append(changes, withTracing)...)
		records := storetest.NewRecords(0, 2000, blobstore.KindFragment, 1000)
		storetest.PutRecords(t, harness, records...)
		harness.expectSuccess(harness.Drop(storetest.ListKeys(records[:droppedCount])))
		time.Sleep(10 * time.Minute)
	})
	if len(offsets) < 20 {
		t.Fatalf("operationCount=%d: reclamation did not run", len(offsets))
	}
	return offsets
}

func TestReclamationPausesBetweenSteps(t *testing.T) {
	for name, offsets := range map[string][]time.Duration{
		"erasure":    traceReclamation(t, 50, errorfs.OpFileWriteAt),
		"compaction": traceReclamation(t, 1995, errorfs.OpFileReadAt),
	} {
		busyDuration, totalDuration := time.Duration(len(offsets))*reclamationStepDuration, offsets[len(offsets)-1]-offsets[0]
		if totalDuration < 3*busyDuration {
			t.Errorf("%s: busyDuration=%v totalDuration=%v", name, busyDuration, totalDuration)
		}
	}
}

func TestHoldersEraseAtDifferentTimes(t *testing.T) {
	const holderCount = 10
	startSeconds := map[time.Duration]bool{}
	for range holderCount {
		start := traceReclamation(t, 50, errorfs.OpFileWriteAt)[0]
		if startSeconds[start.Truncate(time.Second)] = true; start > time.Minute+time.Second {
			t.Errorf("the erasure started after delay=%v", start)
		}
	}
	if len(startSeconds) == 1 {
		t.Errorf("all holders erased in the same second: startSeconds=%v", startSeconds)
	}
}

// Each volume paces only itself, so volumes that share a core and compact together would take all of it.
func TestHoldersWithoutWritesCompactAtDifferentTimes(t *testing.T) {
	const holderCount = 5
	withViewers := func(options *diskstore.Options) { options.HasViewers = func() bool { return true } }
	startSeconds := map[time.Duration]bool{}
	for range holderCount {
		start := traceReclamation(t, 1995, errorfs.OpFileReadAt, withViewers)[0]
		startSeconds[start.Truncate(time.Second)] = true
		if start > time.Minute+2*time.Second {
			t.Errorf("the compaction started after delay=%v", start)
		}
	}
	if len(startSeconds) == 1 {
		t.Errorf("all holders compacted in the same second: startSeconds=%v", startSeconds)
	}
}

func TestHolderWithoutWritesOrViewersCompactsAtOnce(t *testing.T) {
	if start := traceReclamation(t, 1995, errorfs.OpFileReadAt)[0]; start > 5*time.Second {
		t.Errorf("the compaction started after delay=%v", start)
	}
}
