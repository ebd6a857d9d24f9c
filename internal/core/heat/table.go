package heat

import (
	"math"
	"math/rand/v2"
)

// evictionSampleCount is how many entries a full table compares to select one for eviction.
const evictionSampleCount = 8

// Table maps video keys to their heat. An entry takes about 70 bytes.
type Table struct {
	maxEntryCount int
	entries       []entry
	indexes       map[uint64]int32 // entries[indexes[key]].key == key
	random        rand.PCG         // fixed seed: equal inputs give equal tables
}

// NewTable returns an empty table that grows to at most maxEntryCount entries.
func NewTable(maxEntryCount int) *Table {
	return &Table{maxEntryCount: max(1, maxEntryCount), indexes: map[uint64]int32{}, random: *rand.NewPCG(1, 2)}
}

// GetEntryCount returns the number of videos that have an entry.
func (t *Table) GetEntryCount() int {
	return len(t.entries)
}

// GetHeat returns the heat of key at now, which is zero for an unknown key.
func (t *Table) GetHeat(key uint64, now Time) Heat {
	index, ok := t.indexes[key]
	if !ok {
		return Heat{}
	}
	return t.entries[index].getHeat(now)
}

// AddViews adds views, which must be positive and finite, to every scale of key.
// It reports whether key had no entry.
func (t *Table) AddViews(key uint64, views float64, now Time) (isNew bool) {
	if index, ok := t.indexes[key]; ok {
		t.entries[index].addViews(views, now)
		return false
	}
	added := entry{key: key, updatedAt: now}
	added.addViews(views, now)
	t.insertEntry(added, now)
	return true
}

// RemoveKey discards the heat of key.
func (t *Table) RemoveKey(key uint64) {
	index, ok := t.indexes[key]
	if !ok {
		return
	}
	lastIndex := len(t.entries) - 1
	t.entries[index] = t.entries[lastIndex]
	t.indexes[t.entries[index].key] = index
	t.entries = t.entries[:lastIndex]
	delete(t.indexes, key)
}

// insertEntry stores an entry whose key is absent, unless the table is full
// and every sampled entry is hotter. Reusing expired entries makes the size
// follow the number of recently read videos, not the size of the library.
func (t *Table) insertEntry(added entry, now Time) {
	if len(t.entries) == t.maxEntryCount {
		// A part of a view competes as a whole one, because its other parts can only add to an entry.
		if index, score := t.sampleColdestEntry(now); score <= max(1, added.getEvictionScore(now)) {
			t.replaceEntry(index, added)
		}
		return
	}
	if len(t.entries) > 0 {
		if index := t.sampleIndex(); t.entries[index].isExpired(now) {
			t.replaceEntry(index, added)
			return
		}
	}
	t.indexes[added.key] = int32(len(t.entries))
	t.entries = append(t.entries, added)
}

func (t *Table) replaceEntry(index int32, added entry) {
	delete(t.indexes, t.entries[index].key)
	t.indexes[added.key] = index
	t.entries[index] = added
}

func (t *Table) sampleIndex() int32 {
	return int32((t.random.Uint64() >> 32) * uint64(len(t.entries)) >> 32)
}

// sampleColdestEntry stops at an entry with at most one view, which is cold enough.
func (t *Table) sampleColdestEntry(now Time) (coldestIndex int32, lowestScore float64) {
	lowestScore = math.Inf(1)
	for sample := 0; sample < evictionSampleCount && lowestScore > 1; sample++ {
		index := t.sampleIndex()
		if score := t.entries[index].getEvictionScore(now); score < lowestScore {
			coldestIndex, lowestScore = index, score
		}
	}
	return coldestIndex, lowestScore
}
