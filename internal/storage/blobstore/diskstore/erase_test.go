package diskstore_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func withEraseWithin(duration time.Duration) func(*diskstore.Options) {
	return func(options *diskstore.Options) { options.EraseWithin = duration }
}

// hasPayloadBytes searches the files for the first and the last 16 bytes of each 4,096 of a payload.
func (harness *harness) hasPayloadBytes(record blobstore.Record) bool {
	for _, directory := range harness.listDirectories() {
		for _, path := range slices.Concat(harness.listFiles(directory, ".segment"), harness.listFiles(directory, ".blob")) {
			content := harness.readFile(path)
			for block := range slices.Chunk(record.Payload, 4096) {
				if bytes.Contains(content, block[:16]) || bytes.Contains(content, block[len(block)-16:]) {
					return true
				}
			}
		}
	}
	return false
}

// expectErasure waits for the store's own maintenance, and then checks its claim against the files.
func (harness *harness) expectErasure(t *testing.T, record blobstore.Record) {
	t.Helper()
	testsupport.WaitUntil(t, 30*time.Second, "the store has no bytes of the video", func() bool {
		hasBytes, err := harness.HasBytes(record.ID)
		return !hasBytes && err == nil
	})
	if harness.hasPayloadBytes(record) {
		t.Fatalf("%s: the files still have payload bytes", record.GetLabel())
	}
}

// TestDeadPayloadsAreErased has so many live neighbors that no segment is worth compacting.
func TestDeadPayloadsAreErased(t *testing.T) {
	t.Parallel()
	deleteVideo := func(harness *harness) {
		storetest.PutRecords(harness.t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
	}
	for name, test := range map[string]struct {
		record blobstore.Record
		remove func(*harness, blobstore.Key)
	}{
		"small fragment": {storetest.NewRecord(0, blobstore.KindFragment, 550), func(harness *harness, _ blobstore.Key) { deleteVideo(harness) }},
		"large fragment": {storetest.NewRecord(0, blobstore.KindFragment, 70_000), func(harness *harness, _ blobstore.Key) { deleteVideo(harness) }},
		"replica released before the delete": {storetest.NewRecord(0, blobstore.KindReplica, 9000), func(harness *harness, key blobstore.Key) {
			harness.expectSuccess(harness.Drop([]blobstore.Key{key}))
			deleteVideo(harness)
		}},
		"restart after a checkpoint": {storetest.NewRecord(0, blobstore.KindFragment, 40_000), func(harness *harness, _ blobstore.Key) {
			deleteVideo(harness)
			harness.restartWith(func() {})
		}},
		"rebuilt index": {storetest.NewRecord(0, blobstore.KindFragment, 40_000), func(harness *harness, _ blobstore.Key) {
			deleteVideo(harness)
			harness.restartWith(harness.removeIndexes)
		}},
		"corrupt header": {storetest.NewRecord(0, blobstore.KindFragment, 40_000), func(harness *harness, key blobstore.Key) {
			harness.flipByte(key, 0)
			deleteVideo(harness)
			harness.restartWith(func() {})
		}},
	} {
		for fileSystem, harness := range map[string]func(*testing.T) *harness{
			"holes":    func(t *testing.T) *harness { return newDiskHarness(t, withEraseWithin(time.Second)) },
			"no holes": func(t *testing.T) *harness { return newMemoryHarness(t, withEraseWithin(time.Second)) },
		} {
			t.Run(name+"/"+fileSystem, func(t *testing.T) {
				t.Parallel()
				harness, neighbors := harness(t), storetest.NewRecords(1, 4, test.record.Kind, 400_000)
				storetest.PutRecords(t, harness, slices.Insert(slices.Clone(neighbors), 2, test.record)...)
				expectedPath, _ := harness.LocateRecord(neighbors[0].Key)
				if hasBytes, err := harness.HasBytes(test.record.ID); !hasBytes || err != nil || !harness.hasPayloadBytes(test.record) {
					t.Fatalf("hasBytes=%t err=%v for a live record", hasBytes, err)
				}
				test.remove(harness, test.record.Key)
				harness.expectErasure(t, test.record)
				harness.restartWith(harness.removeIndexes)
				storetest.ExpectRecords(t, harness, neighbors...)
				if actualPath, _ := harness.LocateRecord(neighbors[0].Key); actualPath != expectedPath {
					t.Errorf("actualPath=%q expectedPath=%q: a live record was copied", actualPath, expectedPath)
				}
			})
		}
	}
}

func TestErasureKeepsLiveRecordWithCorruptHeader(t *testing.T) {
	t.Parallel()
	harness, records := newMemoryHarness(t), storetest.NewRecords(0, 30, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, harness, records...)
	harness.flipByte(records[5].Key, 0)
	harness.expectSuccess(harness.Drop(storetest.ListKeys(records[:1])))
	harness.restartWith(func() {})
	harness.expectErasure(t, records[0])
	storetest.ExpectRecords(t, harness, records[1:]...)
}

func TestErasureSurvivesCrashAndIsNotRepeated(t *testing.T) {
	t.Parallel()
	harness, records := newMemoryHarness(t, withEraseWithin(time.Second)), storetest.NewRecords(0, 30, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, harness, records...)
	harness.expectSuccess(errors.Join(harness.WriteCheckpoints(), harness.Drop(storetest.ListKeys(records[:1]))))
	harness.crashAndRestart()
	harness.expectErasure(t, records[0])
	harness.expectSuccess(harness.WriteCheckpoints())
	harness.crashAndRestart()
	if hasBytes, err := harness.HasBytes(records[0].ID); hasBytes || err != nil || harness.hasPayloadBytes(records[0]) {
		t.Errorf("hasBytes=%t err=%v, expected a durable erasure that needs no scan", hasBytes, err)
	}
	storetest.ExpectRecords(t, harness, records[1:]...)
}

func TestTornTailIsErased(t *testing.T) {
	t.Parallel()
	harness, torn := newDiskHarness(t), storetest.NewRecord(0, blobstore.KindFragment, 5000)
	neighbors := storetest.NewRecords(1, 2, blobstore.KindFragment, 400_000)
	storetest.PutRecords(t, harness, neighbors...)
	path, _ := harness.LocateRecord(neighbors[0].Key)
	harness.restartWith(func() { harness.overwriteBytes(path, int64(len(harness.readFile(path))), torn.Payload) })
	harness.expectErasure(t, torn)
	storetest.ExpectRecords(t, harness, neighbors...)
}
