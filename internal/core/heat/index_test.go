package heat

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestIndexMatchesLinearSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxEntryCount = 16
		keys := rapid.SliceOfNDistinct(rapid.Uint64(), 8, 2*maxEntryCount, rapid.ID).Draw(t, "keys")
		table := NewTable(maxEntryCount)
		addViews := func(t *rapid.T, target *Table) {
			for _, key := range rapid.SliceOf(rapid.SampledFrom(keys)).Draw(t, "viewedKeys") {
				target.AddViews(key, rapid.Float64Range(0.1, 100).Draw(t, "views"), 0)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add":    func(t *rapid.T) { addViews(t, table) },
			"remove": func(t *rapid.T) { table.RemoveKey(rapid.SampledFrom(keys).Draw(t, "key")) },
			"merge": func(t *rapid.T) {
				other := NewTable(maxEntryCount)
				addViews(t, other)
				if err := table.RestoreEntries(other.AppendEntries(nil, 0), 0); err != nil {
					t.Fatal(err)
				}
			},
			"": func(t *rapid.T) {
				table.PrefetchKeys(keys)
				for _, key := range keys {
					expectedIndex := slices.IndexFunc(table.entries, func(stored entry) bool { return stored.key == key })
					if index, isFound := table.findIndex(key); int(index) != expectedIndex || isFound != (expectedIndex >= 0) {
						t.Fatalf("key=%d index=%d isFound=%t expectedIndex=%d", key, index, isFound, expectedIndex)
					}
				}
			},
		})
	})
}
