package diskstore_test

import (
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// scrubVolumes runs one cycle, and returns the number of records that it has read.
func (harness *harness) scrubVolumes() (recordCount int) {
	for volumeIndex := range harness.CountVolumes() {
		for result := (blobstore.ScrubResult{}); ; {
			var err error
			result, err = harness.ScrubSegment(volumeIndex, result.Cursor, 1)
			harness.expectSuccess(err)
			if recordCount += result.RecordCount; result.Cursor == 0 {
				break
			}
		}
	}
	return recordCount
}

func TestScrubRemovesExactlyTheDamagedRecords(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		harness := newMemoryHarness(t)
		var records []blobstore.Record
		for index := range rapid.IntRange(1, 12).Draw(t, "recordCount") {
			record := storetest.NewRecord(index, blobstore.KindFragment, rapid.SampledFrom([]int{1, 4096, 70_000, 600_000}).Draw(t, "payloadBytes"))
			if kind := blobstore.Kind(rapid.IntRange(0, 5).Draw(t, "kind")); kind == blobstore.KindCommitMarker || kind == blobstore.KindTombstone {
				record = storetest.NewRecord(index, kind, 0)
			}
			storetest.PutRecords(t, harness, record)
			switch rapid.IntRange(0, 7).Draw(t, "action") {
			case 0:
				harness.expectSuccess(harness.Drop([]blobstore.Key{record.Key}))
				harness.expectSuccess(harness.EraseDeadRecords())
				continue
			case 1:
				harness.crashAndRestart()
			}
			records = append(records, record)
		}
		harness.StopMaintenance()
		if recordCount := harness.scrubVolumes(); recordCount < len(records) {
			t.Fatalf("recordCount=%d, expected at least %d", recordCount, len(records))
		}
		var damaged []blobstore.Record
		intact := slices.DeleteFunc(records, func(record blobstore.Record) (isDamaged bool) {
			if isDamaged = rapid.IntRange(0, 4).Draw(t, "damage") == 0; isDamaged {
				lastDistance := int64(diskstore.HeaderBytes + len(record.Payload) - 1)
				harness.flipByte(record.Key, rapid.OneOf(rapid.Just(lastDistance), rapid.Int64Range(0, lastDistance)).Draw(t, "distance"))
				damaged = append(damaged, record)
			}
			return isDamaged
		})
		harness.scrubVolumes()
		harness.expectMissing(damaged...)
		storetest.ExpectRecords(t, harness, intact...)
	})
}

func TestScrubFindsTheRecordsOfShortOrMissingSegment(t *testing.T) {
	t.Parallel()
	harness := newDiskHarness(t)
	harness.StopMaintenance()
	records := storetest.NewRecords(0, 3, blobstore.KindFragment, 1000)
	storetest.PutRecords(t, harness, records...)
	path, offset := harness.LocateRecord(records[2].Key)
	harness.expectSuccess(os.Truncate(path, offset))
	harness.scrubVolumes()
	harness.expectMissing(records[2])
	storetest.ExpectRecords(t, harness, records[:2]...)
	harness.expectSuccess(os.Remove(path))
	harness.scrubVolumes()
	harness.expectMissing(records...)
}
