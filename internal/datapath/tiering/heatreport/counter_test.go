package heatreport

import (
	"encoding/binary"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func newID(number uint64) videoid.ID {
	var key [videoid.KeyBytes]byte
	binary.BigEndian.PutUint64(key[8:], number)
	return videoid.NewSigner(nil).Issue(videoid.Fields{Key: key, SizeBytes: 1})
}

func TestCounterSumsEachIntervalOnce(t *testing.T) {
	ids := []videoid.ID{newID(1), newID(2), newID(3)}
	rapid.Check(t, func(t *rapid.T) {
		var sums counter
		for range 3 {
			expected, actual := map[videoid.ID]uint32{}, map[videoid.ID]uint32{}
			for index := range rapid.IntRange(0, 3*maxLogLength).Draw(t, "readCount") {
				id := ids[index*index%len(ids)]
				sums.addHeat(&wire.Heat{ID: id, ReadCount: 2, Views: 1})
				expected[id] += 2
			}
			sums.drainEntries(func(counted *entry) {
				if actual[counted.heat.ID] != 0 || counted.heat.Views != float32(counted.heat.ReadCount/2) {
					t.Fatalf("heat=%+v is repeated, or has the wrong views", counted.heat)
				}
				actual[counted.heat.ID] = counted.heat.ReadCount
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
		sums.addHeat(&wire.Heat{ID: newID(number), ReadCount: 1})
	}
	entryCount := 0
	if sums.drainEntries(func(*entry) { entryCount++ }); entryCount != maxEntryCount {
		t.Errorf("entryCount=%d expectedCount=%d", entryCount, maxEntryCount)
	}
}
