package pin

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// A pull transfers every record of each bucket whose digest differs, and follows each change of the peer's table.
func TestDigestsConvergeAfterAnEviction(t *testing.T) {
	const recordCount = 32 * videoid.BucketCount
	now := time.Unix(100, 0)
	var records []Record
	for index := range recordCount {
		key := Key{Hash: uint64(index + 1), Bucket: uint8(index % videoid.BucketCount)}
		records = append(records, NewRecord(key, []int{0}, Entry{1, 0}, time.Unix(int64(200+index), 0)))
	}
	full, peer := buildTable(recordCount, records, now), buildTable(2*recordCount, records, now)
	if full.GetDigests(0) != peer.GetDigests(0) {
		t.Fatal("the digests differ before the eviction")
	}
	full.FreeSpace(1, now)
	for record := range peer.IterateRecords(0) {
		full.MergeRecord(record, now)
	}
	var transferredCount uint32
	for bucket, digest := range peer.GetDigests(0) {
		if digest != full.GetDigests(0)[bucket] {
			transferredCount += digest.Count
		}
	}
	var violation error
	if transferredCount > recordCount/2 {
		violation = fmt.Errorf("after a complete pull, the next has transferredCount=%d of recordCount=%d", transferredCount, recordCount)
	}
	knownbug.ExpectFailure(t, violation)
}
