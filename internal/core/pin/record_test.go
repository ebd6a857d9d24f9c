package pin

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// drawRecord returns one request for one of four videos. Its values are small, so that ties are frequent.
func drawRecord(t *rapid.T) Record {
	hash := rapid.Uint64Range(1, 4).Draw(t, "hash")
	key := Key{Hash: hash, Group: uint32(hash % 2), Bucket: uint8(hash % 3)}
	entry := Entry{rapid.Int64Range(1, 3).Draw(t, "version"), 1000 * rapid.Int64Range(0, 3).Draw(t, "untilSeconds")}
	regions := rapid.SliceOfN(rapid.IntRange(0, 2), 1, 3).Draw(t, "regions")
	return NewRecord(key, regions, entry, time.Unix(rapid.Int64Range(1, 3).Draw(t, "retainedUntil"), 0))
}

func TestMergeEntries(t *testing.T) {
	for name, testCase := range map[string]struct{ winner, loser Entry }{
		"any request wins against none": {Entry{1, 9}, Entry{}},
		"a later pin ends a demotion":   {Entry{2, 9}, Entry{1, 0}},
		"a later demotion ends a pin":   {Entry{2, 0}, Entry{1, 9}},
		"a later pin may be shorter":    {Entry{2, 5}, Entry{1, 9}},
		"a later pin may be longer":     {Entry{2, 9}, Entry{1, 5}},
		"a demotion wins a tie":         {Entry{2, 0}, Entry{2, 9}},
	} {
		winner, loser := testCase.winner, testCase.loser
		if mergeEntries(winner, loser) != winner || mergeEntries(loser, winner) != winner {
			t.Errorf("%s: entry=%v does not win against %v", name, winner, loser)
		}
	}
}

func TestMergeKeepsOtherRegionsAndOutlivesSupersededPin(t *testing.T) {
	longPin := NewRecord(Key{Hash: 1}, []int{0, 1}, Entry{1, 900_000}, time.Unix(10, 0))
	demotion := NewRecord(Key{Hash: 1}, []int{1}, Entry{2, 0}, time.Unix(20, 0))
	expected := Record{Key{Hash: 1}, [3]Entry{{1, 900_000}, {2, 0}, {}}, 900, 900}
	if actual := MergeRecords(longPin, demotion); actual != expected {
		t.Errorf("actual=%v expected=%v", actual, expected)
	}
}

func TestMergeIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second, third := drawRecord(t), drawRecord(t), drawRecord(t)
		second.Key, third.Key = first.Key, first.Key
		expected := MergeRecords(MergeRecords(first, second), third)
		for _, actual := range []Record{
			MergeRecords(first, MergeRecords(second, third)), MergeRecords(third, MergeRecords(second, first)),
			MergeRecords(expected, second), MergeRecords(Record{}, expected),
		} {
			if actual != expected {
				t.Fatalf("actual=%v expected=%v", actual, expected)
			}
		}
	})
}

func TestComputeNextVersion(t *testing.T) {
	for _, testCase := range []struct{ clock, highest, expected int64 }{{10, 0, 10}, {10, 9, 10}, {10, 10, 11}, {10, 50, 51}, {-5, 0, 1}} {
		if actual := ComputeNextVersion(time.Unix(0, testCase.clock), testCase.highest); actual != testCase.expected {
			t.Errorf("%+v: actual=%d", testCase, actual)
		}
	}
}
