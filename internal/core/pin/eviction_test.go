package pin

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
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
	pullRecords := func(target, source *Table) List {
		sums, _ := target.SumBuckets(0, source.GetEvictedExpiry(), now)
		return source.ListDifferences(0, sums, target.GetEvictedExpiry(), now)
	}
	if full.GetDigests(0) == peer.GetDigests(0) {
		t.Fatal("the table has evicted nothing")
	}
	if transferredCount := len(pullRecords(full, peer).Records) + len(pullRecords(peer, full).Records); transferredCount > 0 {
		t.Errorf("after a complete pull, the next has transferredCount=%d of recordCount=%d", transferredCount, recordCount)
	}
	// A later record still arrives in either direction, and costs only its bucket.
	for index, tables := range [][2]*Table{{full, peer}, {peer, full}} {
		added := NewRecord(Key{Hash: uint64(2*recordCount + index)}, []int{0}, Entry{1, 0}, time.Unix(9000, 0))
		tables[1].MergeRecord(added, now)
		pulled := pullRecords(tables[0], tables[1]).Records
		if !slices.Contains(pulled, added) || len(pulled) > recordCount/videoid.BucketCount+2 {
			t.Errorf("direction=%d: hasRecord=%t transferredCount=%d", index, slices.Contains(pulled, added), len(pulled))
		}
		tables[0].MergeRecord(added, now)
	}
}

// A later request must exceed the version of a record that a pull has left out, as that of a declined one.
func TestPullRaisesVersionFloorOverOmittedRecords(t *testing.T) {
	now := time.Unix(100, 0)
	peer := buildTable(10, []Record{NewRecord(Key{Hash: 1}, []int{0}, Entry{77, 0}, time.Unix(200, 0))}, now)
	if list := peer.ListDifferences(0, BucketSums{}, 1<<31, now); len(list.Records) > 0 || list.VersionFloor != 77 {
		t.Errorf("list=%+v, expected no record and versionFloor=77", list)
	}
}
