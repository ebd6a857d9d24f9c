package heatreport

import (
	"encoding/binary"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

func newKey(number uint64) (key [videoid.KeyBytes]byte) {
	binary.BigEndian.PutUint64(key[8:], number)
	return key
}

func newID(number uint64) videoid.ID {
	return videoid.NewSigner(nil).Issue(videoid.Fields{Key: newKey(number), SizeBytes: 1})
}

func TestCounterSumsEachIntervalOnce(t *testing.T) {
	ids := []videoid.ID{newID(1), newID(2), newID(3)}
	rapid.Check(t, func(t *rapid.T) {
		sums := counter{firstEntries: wait.NewTrigger()}
		for range 3 {
			expected, actual := map[videoid.ID]float32{}, map[videoid.ID]float32{}
			for index := range rapid.IntRange(0, 3*maxLogLength).Draw(t, "readCount") {
				id := ids[index*index%len(ids)]
				sums.addEntry(&entry{id: id, views: 2})
				expected[id] += 2
			}
			if len(sums.firstEntries) != min(1, len(expected)) {
				t.Fatalf("triggerCount=%d videoCount=%d", len(sums.firstEntries), len(expected))
			}
			sums.firstEntries.Clear()
			sums.drainEntries(func(counted *entry) {
				if actual[counted.id] != 0 {
					t.Fatalf("entry=%+v is repeated", counted)
				}
				actual[counted.id] = counted.views
			})
			if !maps.Equal(actual, expected) {
				t.Fatalf("actual=%v expected=%v", actual, expected)
			}
		}
	})
}

func TestCounterIsBounded(t *testing.T) {
	var sums counter
	for number := range uint64(maxEntryCount + maxLogLength + 1) {
		sums.addEntry(&entry{id: newID(number), views: 1})
	}
	entryCount := 0
	if sums.drainEntries(func(*entry) { entryCount++ }); entryCount != maxEntryCount {
		t.Errorf("entryCount=%d expectedCount=%d", entryCount, maxEntryCount)
	}
}
