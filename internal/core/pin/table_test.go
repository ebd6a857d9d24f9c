package pin

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func buildTable(capacity int, records []Record, now time.Time) *Table {
	table := NewTable(capacity)
	for _, record := range records {
		table.MergeRecord(record, now)
	}
	return table
}

func listHashes(table *Table) (hashes []uint64) {
	for record := range table.IterateRecords(table.ListGroups()...) {
		hashes = append(hashes, record.Key.Hash)
	}
	slices.Sort(hashes)
	return hashes
}

func TestTablesConvergeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOf(rapid.Custom(drawRecord)).Draw(t, "records")
		expected := buildTable(4, records, time.Unix(0, 0))
		if actual := buildTable(4, rapid.Permutation(records).Draw(t, "permutation"), time.Unix(0, 0)); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("actual=%v expected=%v", actual, expected)
		}
	})
}

func TestDigestsAreEqualExactlyIfRecordsAre(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tables [2]*Table
		records := rapid.SliceOf(rapid.Custom(drawRecord)).Draw(t, "records")
		for index := range tables {
			tables[index] = buildTable(4, records[rapid.IntRange(0, len(records)).Draw(t, "skippedCount"):], time.Unix(0, 0))
			tables[index].RemoveExpired(time.Unix(rapid.Int64Range(0, 4).Draw(t, "now"), 0))
		}
		areEqual := true
		for _, key := range []Key{{Hash: 2}, {Hash: 4}} {
			areEqual = areEqual && tables[0].GetRecord(key) == tables[1].GetRecord(key)
		}
		if (tables[0].GetDigests(0) == tables[1].GetDigests(0)) != areEqual {
			t.Fatalf("the digests contradict areEqual=%t", areEqual)
		}
	})
}

func TestFullTableEvictsOnlyRecordsThatSupersedeNoPin(t *testing.T) {
	now := time.Unix(100, 0)
	newRecord := func(hash uint64, version, untilSeconds, expirySeconds int64) Record {
		return NewRecord(Key{Hash: hash}, []int{0}, Entry{version, 1000 * untilSeconds}, time.Unix(expirySeconds, 0))
	}
	oldestDemotion := newRecord(3, 7, 0, 200)
	table := buildTable(5, []Record{
		newRecord(1, 1, 150, 150),
		newRecord(2, 1, 150, 150), newRecord(2, 2, 0, 150),
		oldestDemotion,
		newRecord(4, 1, 50, 300),
		newRecord(5, 1, 0, 400),
	}, now)
	requireHashes := func(situation string, expected ...uint64) {
		t.Helper()
		if actual := listHashes(table); !slices.Equal(actual, expected) {
			t.Fatalf("%s: hashes=%v expected=%v", situation, actual, expected)
		}
	}
	if table.HasSpace(Key{Hash: 6}) || !table.HasSpace(Key{Hash: 1}) {
		t.Error("a full table must accept requests for its own videos only")
	}
	table.FreeSpace(1, now)
	table.MergeRecord(oldestDemotion, now)
	requireHashes("after one eviction and a pull of that record", 1, 2, 4, 5)
	table.FreeSpace(5, now)
	requireHashes("after every possible eviction", 1, 2)
	for hash := uint64(6); hash < 10; hash++ {
		table.MergeRecord(newRecord(hash, 1, 160, 160), now)
	}
	table.MergeRecord(newRecord(10, 1, 0, 500), now)
	requireHashes("after a pull beyond the capacity", 1, 2, 6, 7, 8, 9)
	table.RemoveExpired(time.Unix(151, 0))
	requireHashes("after the end of the first pins", 6, 7, 8, 9)
	if floor := table.GetVersionFloor(); floor != 7 {
		t.Errorf("versionFloor=%d, expected 7", floor)
	}
}
