package idmap_test

import (
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/idmap"
)

// newID returns IDs that differ only in their last bytes, so that all have the same ID.GetHash.
func newID(number int) *videoid.ID {
	var id videoid.ID
	binary.BigEndian.PutUint32(id[len(id)-4:], uint32(number))
	return &id
}

func TestMapMatchesBuiltInMap(t *testing.T) {
	const idCount = 1000
	rapid.Check(t, func(t *rapid.T) {
		var actual idmap.Map[int]
		expected := map[int]int{}
		for step := range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			first, end := rapid.IntRange(0, idCount).Draw(t, "first"), rapid.IntRange(0, idCount).Draw(t, "end")
			isDeletion := rapid.Bool().Draw(t, "isDeletion")
			for number := first; number < end; number++ {
				if isDeletion {
					actual.Delete(newID(number))
					delete(expected, number)
				} else {
					actual.Set(newID(number), step)
					expected[number] = step
				}
			}
			for number := range idCount {
				actualValue := actual.Find(newID(number))
				if expectedValue, isExpected := expected[number]; (actualValue != nil) != isExpected || isExpected && *actualValue != expectedValue {
					t.Fatalf("number=%d isFound=%t isExpected=%t expectedValue=%d", number, actualValue != nil, isExpected, expectedValue)
				}
			}
			if actual.CountEntries() != len(expected) {
				t.Fatalf("actualCount=%d expectedCount=%d", actual.CountEntries(), len(expected))
			}
		}
	})
}
