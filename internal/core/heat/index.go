package heat

import (
	"math/bits"

	"github.com/coralreel/coralreel/internal/core/prefetch"
)

// The index of a Table is a hash table that is chained through its entries. A lookup touches about two cache lines, both
// of which PrefetchKeys can load for many keys at once. One in a Go map touches four that depend on each other.

// link is an index into Table.entries plus one, so that its zero value ends a chain.
type link int32

func (t *Table) getBucket(key uint64) *link {
	const oddMultiplier = 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(key*oddMultiplier, uint64(len(t.buckets)))
	return &t.buckets[index]
}

// findLink returns the link to the entry of key, or the end of its chain.
func (t *Table) findLink(key uint64) *link {
	current := t.getBucket(key)
	for *current != 0 && t.entries[*current-1].key != key {
		current = &t.entries[*current-1].next
	}
	return current
}

func (t *Table) findIndex(key uint64) (index int32, isFound bool) {
	found := *t.findLink(key)
	return int32(found) - 1, found != 0
}

func (t *Table) linkEntry(index int32) {
	bucket := t.getBucket(t.entries[index].key)
	t.entries[index].next = *bucket
	*bucket = link(index + 1)
}

func (t *Table) unlinkEntry(index int32) {
	*t.findLink(t.entries[index].key) = t.entries[index].next
}

// pushEntry appends an entry whose key is absent, and keeps at least two buckets per entry.
func (t *Table) pushEntry(added entry) {
	if len(t.buckets) < 2*(len(t.entries)+1) {
		t.buckets = make([]link, 2*len(t.buckets))
		for index := range t.entries {
			t.linkEntry(int32(index))
		}
	}
	t.entries = append(t.entries, added)
	t.linkEntry(int32(len(t.entries) - 1))
}

// PrefetchKeys loads what the lookups of keys will read, so that their cache misses overlap.
func (t *Table) PrefetchKeys(keys []uint64) {
	for _, key := range keys {
		prefetch.LoadValue(t.getBucket(key))
	}
	for _, key := range keys {
		if first := *t.getBucket(key); first != 0 {
			prefetch.LoadValue(&t.entries[first-1])
		}
	}
}
