package diskstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// restartAfterChange reopens a store on the real file system, and returns its count of corrupt records. A crash is a Close
// during which isFull refuses the checkpoint.
func (harness *harness) restartAfterChange(isFull *atomic.Bool, isCrash bool, change func()) float64 {
	ballastPath := harness.options.FastDirectories[0] + "/BALLAST"
	isFull.Store(isCrash)
	_ = harness.Close()
	isFull.Store(false)
	harness.expectSuccess(os.WriteFile(ballastPath, nil, 0o600)) // The refused checkpoint has released it.
	change()
	registry := prometheus.NewRegistry()
	harness.options.Registerer = registry
	harness.openStore()
	harness.StopMaintenance()
	families, err := registry.Gather()
	harness.expectSuccess(err)
	for _, family := range families {
		if family.GetName() == "coralreel_storage_corrupt_records_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	harness.t.Fatalf("the registry has no counter of corrupt records")
	return 0
}

func TestStartCountsOnlyLostBlobs(t *testing.T) {
	t.Parallel()
	replica := storetest.NewLargeReplica(0, 300_000)
	keys := []blobstore.Key{replica.Key}
	tombstone := blobstore.Record{Key: blobstore.Key{ID: replica.ID, Kind: blobstore.KindTombstone}}
	for name, removeBlob := range map[string]func(*harness, *atomic.Bool) error{
		"lost": func(harness *harness, _ *atomic.Bool) error {
			storetest.PutRecords(harness.t, harness, blobstore.Record{Key: blobstore.Key{ID: replica.ID, Kind: blobstore.KindCommitMarker}})
			return os.Remove(slices.Min(harness.listFiles(harness.options.FastDirectories[0], ".blob")))
		},
		"dropped": func(harness *harness, _ *atomic.Bool) error { return harness.Drop(keys) },
		"deleted": func(harness *harness, _ *atomic.Bool) error { return harness.Put([]blobstore.Record{tombstone})[0] },
		"evicted on a full disk": func(harness *harness, isFull *atomic.Bool) error {
			isFull.Store(true)
			return harness.Evict(keys)
		},
	} {
		for _, history := range []string{"tail", "checkpoint", "rebuild"} {
			t.Run(name+"/"+history, func(t *testing.T) {
				var isFull atomic.Bool
				harness := newDiskHarness(t, withInjector(func(op errorfs.Op) error {
					isWrite := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate
					if isFull.Load() && isWrite && (strings.HasSuffix(op.Path, ".segment") || strings.Contains(filepath.Base(op.Path), "ingest")) {
						return syscall.ENOSPC
					}
					return nil
				}))
				harness.StopMaintenance()
				harness.expectSuccess(errors.Join(storetest.StageRecord(harness, replica), storetest.StageRecord(harness, storetest.NewLargeReplica(1, 300_000))))
				if history != "tail" {
					harness.expectSuccess(harness.WriteCheckpoints())
				}
				harness.expectSuccess(errors.Join(removeBlob(harness, &isFull), harness.EraseDeadRecords()))
				if blobs := harness.listFiles(harness.options.FastDirectories[0], ".blob"); len(blobs) != 1 {
					t.Fatalf("blobs=%v, expected one", blobs)
				}
				change, expectedCount := func() {}, 0.0
				if history == "rebuild" {
					change = harness.removeIndexes
				} else if name == "lost" {
					expectedCount = 1
				}
				for crashIndex := range 2 {
					if count := harness.restartAfterChange(&isFull, true, change); count != expectedCount {
						t.Fatalf("crashIndex=%d count=%v expectedCount=%v", crashIndex, count, expectedCount)
					}
					harness.ClearErasureMarks()
				}
				if count := harness.restartAfterChange(&isFull, false, func() {}); count != 0 {
					t.Fatalf("count=%v after a checkpoint, expected 0", count)
				}
			})
		}
	}
}

func TestStartCountsLostSegment(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	harness := newDiskHarness(t)
	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindReplica, 100))
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	if count := harness.restartAfterChange(&isFull, false, func() {
		harness.removeIndexes()
		harness.expectSuccess(os.Remove(harness.listFiles(harness.options.FastDirectories[0], ".segment")[0]))
	}); count != 1 {
		t.Fatalf("count=%v, expected 1", count)
	}
}
