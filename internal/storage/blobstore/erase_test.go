package blobstore_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func withEraseWithin(duration time.Duration) func(*blobstore.Options) {
	return func(options *blobstore.Options) { options.EraseWithin = duration }
}

// hasPayloadBytes searches the files for the first and the last 16 bytes of each 4,096 of a payload.
func (h *harness) hasPayloadBytes(record blobstore.Record) bool {
	for _, directory := range h.listDirectories() {
		for _, path := range slices.Concat(h.listFiles(directory, ".segment"), h.listFiles(directory, ".blob")) {
			content := h.readFile(path)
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
func (h *harness) expectErasure(t *testing.T, record blobstore.Record) {
	t.Helper()
	testsupport.WaitUntil(t, 30*time.Second, "the store has no bytes of the video", func() bool {
		hasBytes, err := h.HasBytes(record.ID)
		return !hasBytes && err == nil
	})
	if h.hasPayloadBytes(record) {
		t.Fatalf("%s: the files still have payload bytes", record.GetLabel())
	}
}

// TestDeadPayloadsAreErased has so many live neighbors that no segment is worth compacting.
func TestDeadPayloadsAreErased(t *testing.T) {
	t.Parallel()
	deleteVideo := func(h *harness) { storetest.PutRecords(h.t, h, storetest.NewRecord(0, blobstore.KindTombstone, 0)) }
	for name, test := range map[string]struct {
		record blobstore.Record
		remove func(*harness, blobstore.Key)
	}{
		"small fragment": {storetest.NewRecord(0, blobstore.KindFragment, 550), func(h *harness, _ blobstore.Key) { deleteVideo(h) }},
		"large fragment": {storetest.NewRecord(0, blobstore.KindFragment, 70_000), func(h *harness, _ blobstore.Key) { deleteVideo(h) }},
		"replica released before the delete": {storetest.NewRecord(0, blobstore.KindReplica, 9000), func(h *harness, key blobstore.Key) {
			h.expectSuccess(h.Drop([]blobstore.Key{key}))
			deleteVideo(h)
		}},
		"restart after a checkpoint": {storetest.NewRecord(0, blobstore.KindFragment, 40_000), func(h *harness, _ blobstore.Key) {
			deleteVideo(h)
			h.restartWith(func() {})
		}},
		"rebuilt index": {storetest.NewRecord(0, blobstore.KindFragment, 40_000), func(h *harness, _ blobstore.Key) {
			deleteVideo(h)
			h.restartWith(h.removeIndexes)
		}},
		"corrupt header": {storetest.NewRecord(0, blobstore.KindFragment, 40_000), func(h *harness, key blobstore.Key) {
			h.flipByte(key, 0)
			deleteVideo(h)
			h.restartWith(func() {})
		}},
	} {
		for fileSystem, h := range map[string]func(*testing.T) *harness{
			"holes":    func(t *testing.T) *harness { return newDiskHarness(t, withEraseWithin(time.Second)) },
			"no holes": func(t *testing.T) *harness { return newMemoryHarness(t, withEraseWithin(time.Second)) },
		} {
			t.Run(name+"/"+fileSystem, func(t *testing.T) {
				t.Parallel()
				h, neighbors := h(t), storetest.NewRecords(1, 4, test.record.Kind, 400_000)
				storetest.PutRecords(t, h, slices.Insert(slices.Clone(neighbors), 2, test.record)...)
				expectedPath, _ := h.LocateRecord(neighbors[0].Key)
				if hasBytes, err := h.HasBytes(test.record.ID); !hasBytes || err != nil || !h.hasPayloadBytes(test.record) {
					t.Fatalf("hasBytes=%t err=%v for a live record", hasBytes, err)
				}
				test.remove(h, test.record.Key)
				h.expectErasure(t, test.record)
				h.restartWith(h.removeIndexes)
				storetest.ExpectRecords(t, h, neighbors...)
				if actualPath, _ := h.LocateRecord(neighbors[0].Key); actualPath != expectedPath {
					t.Errorf("actualPath=%q expectedPath=%q: a live record was copied", actualPath, expectedPath)
				}
			})
		}
	}
}

func TestErasureKeepsLiveRecordWithCorruptHeader(t *testing.T) {
	t.Parallel()
	h, records := newMemoryHarness(t), storetest.NewRecords(0, 30, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, h, records...)
	h.flipByte(records[5].Key, 0)
	h.expectSuccess(h.Drop(storetest.ListKeys(records[:1])))
	h.restartWith(func() {})
	h.expectErasure(t, records[0])
	storetest.ExpectRecords(t, h, records[1:]...)
}

func TestErasureSurvivesCrashAndIsNotRepeated(t *testing.T) {
	t.Parallel()
	h, records := newMemoryHarness(t, withEraseWithin(time.Second)), storetest.NewRecords(0, 30, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, h, records...)
	h.expectSuccess(errors.Join(h.WriteCheckpoints(), h.Drop(storetest.ListKeys(records[:1]))))
	h.crashAndRestart()
	h.expectErasure(t, records[0])
	h.expectSuccess(h.WriteCheckpoints())
	h.crashAndRestart()
	if hasBytes, err := h.HasBytes(records[0].ID); hasBytes || err != nil || h.hasPayloadBytes(records[0]) {
		t.Errorf("hasBytes=%t err=%v, expected a durable erasure that needs no scan", hasBytes, err)
	}
	storetest.ExpectRecords(t, h, records[1:]...)
}

func TestTornTailIsErased(t *testing.T) {
	t.Parallel()
	h, torn := newDiskHarness(t), storetest.NewRecord(0, blobstore.KindFragment, 5000)
	neighbors := storetest.NewRecords(1, 2, blobstore.KindFragment, 400_000)
	storetest.PutRecords(t, h, neighbors...)
	path, _ := h.LocateRecord(neighbors[0].Key)
	h.restartWith(func() { h.overwriteBytes(path, int64(len(h.readFile(path))), torn.Payload) })
	h.expectErasure(t, torn)
	storetest.ExpectRecords(t, h, neighbors...)
}
