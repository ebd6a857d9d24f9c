package cache

import (
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	shardCount = 32
	// maxHitCount is the number of passes through the main queue that an unread entry survives.
	maxHitCount = 3
)

// entry is one cached chunk. A change of segment, data or next holds both Cache.mutex and the shard's lock.
type entry struct {
	segment  *segment // nil once the entry is removed
	data     []byte
	next     *entry // with the same key
	hitCount atomic.Int32
	index    int32
	id       videoid.ID
}

func (entry *entry) getKey() uint64 { return computeKey(&entry.id, int(entry.index)) }

// shard is one part of the index.
type shard struct {
	mutex   sync.RWMutex
	entries map[uint64]*entry // by computeKey, which takes a tenth of the memory of an ID
	_       [32]byte          // fills the cache line
}

// find needs the shard's lock or Cache.mutex.
func (shard *shard) find(key uint64, id *videoid.ID, index int) *entry {
	found := shard.entries[key]
	for found != nil && (int(found.index) != index || found.id != *id) {
		found = found.next
	}
	return found
}

func (shard *shard) insert(inserted *entry) {
	inserted.next = shard.entries[inserted.getKey()]
	shard.entries[inserted.getKey()] = inserted
}

func (shard *shard) remove(removed *entry) {
	first := shard.entries[removed.getKey()]
	link := &first
	for *link != removed {
		link = &(*link).next
	}
	if *link = removed.next; first == nil {
		delete(shard.entries, removed.getKey())
	} else {
		shard.entries[removed.getKey()] = first
	}
}

func computeKey(id *videoid.ID, index int) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return id.GetHash() + uint64(index)*oddMultiplier
}

// ghostTable remembers recently evicted keys in a direct-mapped table, so that a chunk that returns
// skips probation. Its clock is the number of evicted bytes.
type ghostTable struct {
	ghosts       []ghost // allocated at the first eviction
	windowBytes  int64
	evictedBytes int64
}

type ghost struct {
	fingerprint  uint32
	evictedAtKiB uint32 // wraps around
}

const (
	// bytesPerGhost is the cache capacity for each element of the ghost table.
	bytesPerGhost = 2 << 10
	// ghostOverheadBytes is the size of a ghost, doubled for the garbage collector's headroom.
	ghostOverheadBytes = 16
)

func (table *ghostTable) getGhostCount() int64 { return table.windowBytes/bytesPerGhost + 1 }

func (table *ghostTable) add(key uint64, sizeBytes int) {
	if table.ghosts == nil {
		table.ghosts = make([]ghost, table.getGhostCount())
	}
	table.evictedBytes += int64(sizeBytes)
	table.ghosts[key%uint64(len(table.ghosts))] = ghost{uint32(key >> 32), uint32(table.evictedBytes >> 10)}
}

func (table *ghostTable) contains(key uint64) bool {
	if table.ghosts == nil {
		return false
	}
	found := table.ghosts[key%uint64(len(table.ghosts))]
	ageBytes := int64(uint32(table.evictedBytes>>10)-found.evictedAtKiB) << 10
	return found.fingerprint == uint32(key>>32) && ageBytes < table.windowBytes
}
