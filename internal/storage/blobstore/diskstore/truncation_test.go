package diskstore_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

func TestOlderLogBesideNewerStateClearsValues(t *testing.T) {
	writeCheckpoints := func(harness *harness) { harness.expectSuccess(harness.WriteCheckpoints()) }
	startSegment := func(harness *harness) {
		harness.crashAndRestart()
		storetest.PutRecords(harness.t, harness, storetest.NewRecord(9, blobstore.KindTombstone, 0))
	}
	for name, testCase := range map[string]struct {
		stepsAfterDelete []func(*harness)
		newerFiles       []string
	}{
		"before a checkpoint":        {},
		"checkpoint removed":         {[]func(*harness){writeCheckpoints}, nil},
		"checkpoint kept":            {[]func(*harness){writeCheckpoints}, []string{"CHECKPOINT"}},
		"later segment removed":      {[]func(*harness){startSegment}, nil},
		"later segment kept":         {[]func(*harness){startSegment}, []string{"0000000002.segment"}},
		"its checkpoint removed":     {[]func(*harness){startSegment, writeCheckpoints}, []string{"0000000002.segment"}},
		"later segment checkpointed": {[]func(*harness){startSegment, writeCheckpoints}, []string{"0000000002.segment", "CHECKPOINT"}},
	} {
		t.Run(name, func(t *testing.T) {
			harness := newMemoryHarness(t)
			storetest.PutRecords(t, harness, storetest.NewRecords(0, 5, blobstore.KindFragment, 100)...)
			backup := harness.cloneCrashImage(0, 0)
			storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
			for _, runStep := range testCase.stepsAfterDelete {
				runStep(harness)
			}
			harness.expectSuccess(harness.SetValue("name", []byte("synced")))
			for _, file := range slices.Concat(testCase.newerFiles, []string{"STATE", "../fast/STATE"}) {
				path := backup.PathJoin("/data/capacity", file)
				harness.expectSuccess(vfs.CopyAcrossFS(harness.memory, path, backup, path))
			}
			harness.restartFrom(backup)
			harness.expectValue("")
			harness.expectSuccess(harness.SetValue("name", []byte("caught up")))
			harness.restartWith(harness.removeIndexes)
			harness.expectValue("caught up")
		})
	}
}

func TestCompactedEndOfLogIsNoTruncation(t *testing.T) {
	for _, hasCheckpointFile := range []bool{true, false} { // Releases up to 0.3.0 write none.
		harness, records := newMemoryHarness(t), storetest.NewRecords(0, 3, blobstore.KindFragment, 100)
		storetest.PutRecords(t, harness, records[0])
		harness.restartWith(func() {})
		storetest.PutRecords(t, harness, records[1])
		harness.expectSuccess(errors.Join(harness.Drop(storetest.ListKeys(records[1:2])), harness.SetValue("name", []byte("value")), harness.ReclaimSpace()))
		if segments := harness.listFiles("/data/capacity", ".segment"); len(segments) != 1 {
			t.Fatalf("segments=%v, expected only the first", segments)
		}
		if !hasCheckpointFile {
			harness.restartWith(func() {
				harness.expectSuccess(harness.memory.Remove("/data/capacity/CHECKPOINT"))
				harness.editStateFile("/data/capacity", func(fields map[string]any) { delete(fields, "checkpoint_end") })
			})
		}
		harness.restartWith(harness.removeIndexes)
		harness.restartWith(harness.removeIndexes)
		harness.expectSuccess(harness.WriteCheckpoints())
		storetest.PutRecords(t, harness, records[2])
		harness.crashAndRestart()
		harness.expectValue("value")
		storetest.ExpectRecords(t, harness, records[0], records[2])
	}
}

// See journal/bugs/deletion/older-log-beside-newer-state.md.
func TestOlderLogOnFullDiskClearsValues(t *testing.T) {
	harness, fillDisks := newFillableHarness(t)
	tombstones := storetest.NewRecords(0, 2, blobstore.KindTombstone, 0)
	storetest.PutRecords(t, harness, tombstones[0])
	harness.expectSuccess(harness.SetValue("name", []byte("synced")))
	fillDisks()
	storetest.PutRecords(t, harness, tombstones[1])
	path, offset := harness.LocateRecord(tombstones[1].Key)
	harness.restartWith(func() { harness.expectSuccess(os.Truncate(path, offset)) })
	harness.expectMissing(tombstones[1])
	value, err := harness.GetValue("name")
	if harness.expectSuccess(err); value != nil {
		err = errors.New("the values remain, although the log has lost a tombstone")
	}
	knownbug.ExpectFailure(t, err)
}

func TestOlderLogWithoutTemporaryFilesClearsValues(t *testing.T) {
	harness, tombstone := newMemoryHarness(t), storetest.NewRecord(0, blobstore.KindTombstone, 0)
	storetest.PutRecords(t, harness, tombstone)
	harness.expectSuccess(harness.SetValue("name", []byte("synced")))
	path, _ := harness.LocateRecord(tombstone.Key)
	harness.restartWith(func() {
		harness.removeIndexes()
		for _, path := range append(harness.listFiles("/data/capacity", ".tmp"), path) {
			harness.expectSuccess(harness.memory.Remove(path))
		}
	})
	harness.expectMissing(tombstone)
	harness.expectValue("")
}
