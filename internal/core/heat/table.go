package heat

import (
	"math"
	"math/rand/v2"
)

// evictionSampleCount is how many entries a full table compares to select one for eviction.
const evictionSampleCount = 8

// entriesPerProbationEntry is the size of a table divided by that of its probation table.
const entriesPerProbationEntry = 16

// Table maps video keys to their heat. An entry takes about 50 bytes.
//
// A full table refuses a key that is colder than the entries which it samples. Such a key counts its views in a small
// probation table, which refuses none, and moves to the main table once it is hot enough. So a new video always gets
// heat, and a flood of one-time reads displaces only other keys on probation.
type Table struct {
	maxEntryCount int
	entries       []entry
	buckets       []link   // each entry is in the chain of getBucket(key)
	random        rand.PCG // fixed seed: equal inputs give equal tables
	probation     *Table   // nil until the first refusal; shares no key with this table
}

// NewTable returns an empty table that grows to at most maxEntryCount entries.
func NewTable(maxEntryCount int) *Table {
	return &Table{maxEntryCount: max(1, maxEntryCount), buckets: make([]link, 1), random: *rand.NewPCG(1, 2)}
}

// GetEntryCount returns the number of videos that have an entry, without those on probation.
func (t *Table) GetEntryCount() int {
	return len(t.entries)
}

// GetHeat returns the heat of key at now, which is zero for an unknown key.
func (t *Table) GetHeat(key uint64, now Time) Heat {
	if stored := t.findEntry(key); stored != nil {
		return stored.getHeat(now)
	}
	return Heat{}
}

func (t *Table) findEntry(key uint64) *entry {
	if index, ok := t.findIndex(key); ok {
		return &t.entries[index]
	}
	if t.probation != nil {
		return t.probation.findEntry(key)
	}
	return nil
}

// AddViews adds views, which must be positive and finite, to every scale of key.
// It reports whether key had no entry.
func (t *Table) AddViews(key uint64, views float64, now Time) (isNew bool) {
	if index, ok := t.findIndex(key); ok {
		t.entries[index].addViews(views, now)
		return false
	}
	added := entry{key: key, updatedAt: now}
	onProbation := t.findEntry(key)
	if onProbation != nil {
		added = *onProbation
		t.probation.RemoveKey(key)
	}
	added.addViews(views, now)
	t.insertEntry(added, now)
	return onProbation == nil
}

// RemoveKey discards the heat of key.
func (t *Table) RemoveKey(key uint64) {
	if t.probation != nil {
		t.probation.RemoveKey(key)
	}
	index, ok := t.findIndex(key)
	if !ok {
		return
	}
	lastIndex := int32(len(t.entries) - 1)
	t.unlinkEntry(lastIndex)
	if index != lastIndex {
		t.replaceEntry(index, t.entries[lastIndex])
	}
	t.entries = t.entries[:lastIndex]
}

// insertEntry stores an entry whose key is absent: on probation if the table is full
// and every sampled entry is hotter. Reusing expired entries makes the size
// follow the number of recently read videos, not the size of the library.
func (t *Table) insertEntry(added entry, now Time) {
	if len(t.entries) == t.maxEntryCount {
		// A part of a view competes as a whole one, because its other parts can only add to an entry.
		if index, score := t.sampleColdestEntry(now); score <= max(1, added.getEvictionScore(now)) {
			t.replaceEntry(index, added)
		} else {
			t.insertOnProbation(added, now)
		}
		return
	}
	if len(t.entries) > 0 {
		if index := t.sampleIndex(); t.entries[index].isExpired(now) {
			t.replaceEntry(index, added)
			return
		}
	}
	t.pushEntry(added)
}

func (t *Table) insertOnProbation(added entry, now Time) {
	if t.probation == nil {
		t.probation = NewTable(t.maxEntryCount / entriesPerProbationEntry)
	}
	if len(t.probation.entries) < t.probation.maxEntryCount {
		t.probation.insertEntry(added, now)
		return
	}
	index, _ := t.probation.sampleColdestEntry(now)
	t.probation.replaceEntry(index, added)
}

func (t *Table) replaceEntry(index int32, added entry) {
	t.unlinkEntry(index)
	t.entries[index] = added
	t.linkEntry(index)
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
