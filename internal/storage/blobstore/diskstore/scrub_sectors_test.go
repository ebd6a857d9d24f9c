package diskstore_test

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// overwriteSector replaces a sector of key's record with zeros, or with another part of its segment as a misdirected write does.
func (harness *harness) overwriteSector(t *rapid.T, record blobstore.Record) {
	path, offset := harness.LocateRecord(record.Key)
	content := harness.readFile(path)
	sectorBytes := rapid.SampledFrom([]int64{512, 4096, 128 << 10}).Draw(t, "sectorBytes")
	offset += rapid.OneOf(rapid.Just[int64](0), rapid.Int64Range(0, int64(len(record.Payload)))).Draw(t, "distance")
	offset -= offset % sectorBytes
	sector := make([]byte, min(sectorBytes, int64(len(content))-offset))
	if rapid.Bool().Draw(t, "isMisdirected") {
		copy(sector, content[rapid.IntRange(0, len(content)-1).Draw(t, "sourceOffset"):])
	}
	harness.overwriteBytes(path, offset, sector)
}

func (harness *harness) readRecordBytes(record blobstore.Record) []byte {
	path, offset := harness.LocateRecord(record.Key)
	return harness.readFile(path)[offset:][:diskstore.HeaderBytes+len(record.Payload)]
}

// A later round meets the invalid bytes of the earlier ones, before and after a replay, an erasure or a coalescing has seen them.
// The test reads the index, because a read of a damaged record would remove it without the scrub.
func TestScrubFindsOverwrittenSectorsInSegmentWithEarlierDamage(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		harness := newMemoryHarness(t)
		harness.StopMaintenance()
		isIndexed := func(record blobstore.Record) bool {
			entry, err := harness.GetEntry(record.ID)
			harness.expectSuccess(err)
			return entry.Fragments != 0 || entry.IsCommitted
		}
		var records []blobstore.Record
		for round := range 4 {
			for index := range rapid.IntRange(1, 6).Draw(t, "recordCount") {
				record := storetest.NewRecord(6*round+index, blobstore.KindCommitMarker, 0)
				if payloadBytes := rapid.SampledFrom([]int{0, 300, 5000, 70_000}).Draw(t, "payloadBytes"); payloadBytes > 0 {
					record = storetest.NewRecord(6*round+index, blobstore.KindFragment, payloadBytes)
				}
				storetest.PutRecords(t, harness, record)
				records = append(records, record)
			}
			var originals [][]byte
			for _, record := range records {
				originals = append(originals, harness.readRecordBytes(record))
			}
			harness.overwriteSector(t, rapid.SampledFrom(records).Draw(t, "target"))
			var isDamaged []bool
			for index, record := range records {
				isDamaged = append(isDamaged, !bytes.Equal(harness.readRecordBytes(record), originals[index]))
			}
			harness.scrubVolumes()
			for index, record := range records {
				if isDamaged[index] && isIndexed(record) {
					t.Fatalf("round=%d: the scrub has kept the damaged record=%s", round, record.GetLabel())
				}
			}
			records = slices.DeleteFunc(records, func(record blobstore.Record) bool { return !isIndexed(record) })
			storetest.ExpectRecords(t, harness, records...)
			switch rapid.IntRange(0, 3).Draw(t, "action") {
			case 0:
				harness.expectSuccess(harness.EraseDeadRecords())
			case 1:
				harness.expectSuccess(harness.CoalesceSegments())
			case 2:
				harness.crashAndRestart()
				harness.StopMaintenance()
				storetest.ExpectRecords(t, harness, records...)
			}
		}
	})
}
