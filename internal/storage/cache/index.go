package cache

import (
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/prefetch"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	shardCount = 32
	// maxHitCount is the number of passes through the main queue that an unread entry survives.
	maxHitCount = 3
)

// entry is one cached chunk. A change of segment, data, next or generation holds both Cache.mutex and the shard's lock.
type entry struct {
	segment    *segment // nil once the entry is removed
	data       []byte
	next       *entry // in its bucket
	hitCount   atomic.Int32
	index      int32
	generation Generation
	id         videoid.ID
	// isExpiring says that ExpireNextPartition has visited the entry. Cache.mutex guards it.
	isExpiring bool
}

func (entry *entry) getKey() uint64 { return computeKey(&entry.id, int(entry.index)) }

// shard is one part of the index: a chained hash table. A lookup touches three cache lines, and one in
// a Go map six, most of which a process that shares its core has lost since the previous lookup.
type shard struct {
	mutex      sync.RWMutex
	buckets    []*entry // the length is a power of two
	entryCount int
	_          [8]byte // fills the cache line
}

func computeKey(id *videoid.ID, index int) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return id.GetHash() + uint64(index)*oddMultiplier
}

func (shard *shard) getBucket(key uint64) **entry {
	return &shard.buckets[key/shardCount&uint64(len(shard.buckets)-1)]
}

// PrefetchFirstChunks loads what a Get of chunk 0 will read, for the videos with the given ID.GetHash. It never waits.
func (cache *Cache) PrefetchFirstChunks(hashes []uint64) {
	if !cache.mutex.TryLock() {
		return
	}
	defer cache.mutex.Unlock()
	for _, hash := range hashes {
		prefetch.LoadValue(cache.getShard(hash).getBucket(hash))
	}
	for _, hash := range hashes {
		if first := *cache.getShard(hash).getBucket(hash); first != nil {
			prefetch.LoadValue(first)
		}
	}
	for _, hash := range hashes {
		for member := *cache.getShard(hash).getBucket(hash); member != nil; member = member.next {
			prefetch.LoadValue(&member.segment.referenceCount)
			prefetch.LoadValue(&member.data[0])
		}
	}
}

// find needs the shard's lock or Cache.mutex.
func (shard *shard) find(key uint64, id *videoid.ID, index int) *entry {
	found := *shard.getBucket(key)
	for found != nil && (int(found.index) != index || found.id != *id) {
		found = found.next
	}
	return found
}

func (shard *shard) insert(inserted *entry) {
	if shard.entryCount >= len(shard.buckets)/2 {
		entries := shard.listEntries()
		shard.buckets, shard.entryCount = make([]*entry, 2*len(shard.buckets)), 0
		for _, moved := range entries {
			shard.insert(moved)
		}
	}
	bucket := shard.getBucket(inserted.getKey())
	inserted.next, *bucket = *bucket, inserted
	shard.entryCount++
}

func (shard *shard) remove(removed *entry) {
	link := shard.getBucket(removed.getKey())
	for *link != removed {
		link = &(*link).next
	}
	*link, removed.next = removed.next, nil
	shard.entryCount--
}

func (shard *shard) listEntries() []*entry {
	entries := make([]*entry, 0, shard.entryCount)
	for _, member := range shard.buckets {
		for ; member != nil; member = member.next {
			entries = append(entries, member)
		}
	}
	return entries
}

// getBucketBytes returns the size of the buckets, which never shrink.
func (shard *shard) getBucketBytes() int64 {
	const pointerBytes = 8
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	return int64(len(shard.buckets)) * pointerBytes
}
