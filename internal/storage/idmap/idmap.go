// Package idmap is a hash table keyed by video ID, for lookups on cold CPU caches.
//
// A built-in map with 78-byte keys touches five or six cache lines per lookup, each of which depends
// on the one before. This table touches the header of a shard, its one-byte tags, and, only for a hit, one slot.
//
// A slot holds a 128-bit fingerprint instead of the ID: the ID's own 64 random bits, and a hash of
// the whole ID under a random seed. The table therefore cannot list its keys.
package idmap

import (
	"hash/maphash"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// shardBits divides the table, so that one insertion moves at most a 16th of the entries.
	shardBits = 4
	// minSlotCount is a power of two, as is the length of every shard.
	minSlotCount = 8
)

// Map maps IDs to values. The zero value is empty. It is not safe for concurrent modification.
type Map[Value any] struct {
	seed       maphash.Seed // drawn by the first Set
	entryCount int
	shards     [1 << shardBits]shard[Value]
}

// shard uses linear probing, and is at most three quarters full.
type shard[Value any] struct {
	tags       []uint8 // parallel to slots: zero if empty, else fingerprint.getTag
	slots      []slot[Value]
	entryCount int
}

type slot[Value any] struct {
	fingerprint
	value Value
}

type fingerprint struct{ seededHash, ownHash uint64 }

// getTag uses bits that select neither the shard nor the slot.
func (key fingerprint) getTag() uint8 { return max(1, uint8(key.seededHash>>40)) }

func (m *Map[Value]) findShard(id *videoid.ID) (*shard[Value], fingerprint) {
	key := fingerprint{seededHash: maphash.Bytes(m.seed, id[:]), ownHash: id.GetHash()}
	return &m.shards[key.seededHash>>(64-shardBits)], key
}

// findTag returns the first slot from start on that is empty or has the tag.
func (s *shard[Value]) findTag(start uint64, tag uint8) (index uint64) {
	mask := uint64(len(s.tags) - 1)
	for index = start & mask; s.tags[index] != 0 && s.tags[index] != tag; {
		index = (index + 1) & mask
	}
	return index
}

// findSlot returns the index of the slot that holds key, or of the empty slot that would.
func (s *shard[Value]) findSlot(key fingerprint) (index uint64, isFound bool) {
	for start := key.seededHash; ; start = index + 1 {
		if index = s.findTag(start, key.getTag()); s.tags[index] == 0 || s.slots[index].fingerprint == key {
			return index, s.tags[index] != 0
		}
	}
}

// CountEntries returns the number of IDs in the map.
func (m *Map[Value]) CountEntries() int { return m.entryCount }

// Find returns the value of id, or nil. The pointer is valid until the next Set or Delete.
func (m *Map[Value]) Find(id *videoid.ID) *Value {
	if m.entryCount == 0 {
		return nil
	}
	if s, key := m.findShard(id); s.entryCount > 0 {
		if index, isFound := s.findSlot(key); isFound {
			return &s.slots[index].value
		}
	}
	return nil
}

// Set adds or replaces the value of id.
func (m *Map[Value]) Set(id *videoid.ID, value Value) {
	if m.seed == (maphash.Seed{}) {
		m.seed = maphash.MakeSeed()
	}
	s, key := m.findShard(id)
	if 4*s.entryCount >= 3*len(s.slots) {
		s.resize(max(minSlotCount, 2*len(s.slots)))
	}
	index, isFound := s.findSlot(key)
	if !isFound {
		s.entryCount++
		m.entryCount++
	}
	s.tags[index], s.slots[index] = key.getTag(), slot[Value]{key, value}
}

// Delete removes id, if it is present.
func (m *Map[Value]) Delete(id *videoid.ID) {
	if m.Find(id) == nil {
		return
	}
	s, key := m.findShard(id)
	vacant, _ := s.findSlot(key)
	// A later entry of the probe sequence moves into the vacant slot, unless that precedes its first probe.
	mask := uint64(len(s.slots) - 1)
	for index := (vacant + 1) & mask; s.tags[index] != 0; index = (index + 1) & mask {
		if (index-s.slots[index].seededHash)&mask >= (index-vacant)&mask {
			s.tags[vacant], s.slots[vacant] = s.tags[index], s.slots[index]
			vacant = index
		}
	}
	s.tags[vacant], s.slots[vacant] = 0, slot[Value]{}
	s.entryCount--
	m.entryCount--
	if len(s.slots) > minSlotCount && 8*s.entryCount < len(s.slots) {
		s.resize(len(s.slots) / 2)
	}
}

func (s *shard[Value]) resize(slotCount int) {
	previous := *s
	s.tags, s.slots = make([]uint8, slotCount), make([]slot[Value], slotCount)
	for position, tag := range previous.tags {
		if tag != 0 {
			index := s.findTag(previous.slots[position].seededHash, 0)
			s.tags[index], s.slots[index] = tag, previous.slots[position]
		}
	}
}
