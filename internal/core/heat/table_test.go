package heat

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

type viewEvent struct{ time, views float64 }

// computeReferenceCounts sums the events since the last gap of ExpiryTime.
func computeReferenceCounts(events []viewEvent, now Time) (counts Counts) {
	nextTime := now
	for index := len(events) - 1; index >= 0 && nextTime-events[index].time < ExpiryTime; index-- {
		for scale := range counts {
			counts[scale] += events[index].views * math.Exp2(-(now-events[index].time)/GetHalfLife(scale))
		}
		nextTime = events[index].time
	}
	return counts
}

func TestTableMatchesReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const keyCount = 8
		table, events, now := NewTable(keyCount), map[uint64][]viewEvent{}, 0.0
		drawKey := func(t *rapid.T) uint64 { return rapid.Uint64Range(0, keyCount-1).Draw(t, "key") }
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				key, views := drawKey(t), rapid.Float64Range(0.1, 1e6).Draw(t, "views")
				table.AddViews(key, views, now)
				events[key] = append(events[key], viewEvent{now, views})
			},
			"remove": func(t *rapid.T) {
				key := drawKey(t)
				table.RemoveKey(key)
				delete(events, key)
			},
			"wait": func(t *rapid.T) { now += float64(rapid.IntRange(0, 80).Draw(t, "eighths")) / 8 },
			"restore": func(t *rapid.T) {
				data := table.AppendEntries(nil, now)
				table = NewTable(keyCount)
				if err := table.RestoreEntries(data, now); err != nil {
					t.Fatal(err)
				}
			},
			"": func(t *rapid.T) {
				for key := range uint64(keyCount) {
					expected, actual := computeReferenceCounts(events[key], now), table.GetHeat(key, now).Counts
					for scale := range expected {
						if math.Abs(actual[scale]-expected[scale]) > 1e-4*expected[scale]+1e-9 {
							t.Fatalf("key=%d actualCounts=%v expectedCounts=%v", key, actual, expected)
						}
					}
				}
			},
		})
	})
}

func TestFloodOfOneTimeReadsKeepsHotEntries(t *testing.T) {
	const maxEntryCount, hotCount, floodCount = 1000, 800, 200_000
	table := NewTable(maxEntryCount)
	for key := range uint64(hotCount) {
		table.AddViews(key, 3, 0)
	}
	for index := range uint64(floodCount) {
		table.AddViews(hotCount+index, 1, 4*float64(index)/floodCount)
	}
	for key := range uint64(hotCount) {
		if table.GetHeat(key, 4).Counts[ScaleLong] < 2 {
			t.Fatalf("key=%d lost its heat", key)
		}
	}
	if table.GetEntryCount() != maxEntryCount {
		t.Errorf("entryCount=%d, expected %d", table.GetEntryCount(), maxEntryCount)
	}
	table.AddViews(math.MaxUint64, 10, 4)
	if count := table.GetHeat(math.MaxUint64, 4).Counts[ScaleShort]; count != 10 {
		t.Errorf("count=%g of a new popular video in a full table, expected 10", count)
	}
}

func TestSizeFollowsRecentlyReadVideos(t *testing.T) {
	const readsPerHalfLife, readCount = 10, 100_000
	table := NewTable(readCount)
	for key := range uint64(readCount) {
		table.AddViews(key, 1, float64(key)/readsPerHalfLife)
	}
	if table.GetEntryCount() > readCount/10 {
		t.Errorf("entryCount=%d after %d one-time reads, of which %d are recent", table.GetEntryCount(), readCount, ExpiryTime*readsPerHalfLife)
	}
}

func TestEarlierTimeDoesNotAmplifyHeat(t *testing.T) {
	table := NewTable(1)
	table.AddViews(1, 1, 100)
	table.AddViews(1, 1, 0)
	if actual := table.GetHeat(1, 50); actual != (Heat{Counts: Counts{2, 2, 2}}) {
		t.Errorf("heat=%+v, expected 2 at every scale", actual)
	}
}
