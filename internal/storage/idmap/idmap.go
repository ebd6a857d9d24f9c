// Package idmap is a hash table keyed by video ID, for lookups on cold CPU caches.
//
// A built-in map with 78-byte keys touches five or six cache lines per lookup, each of which depends
// on the one before. This table touches the header of a shard, its one-byte tags, and, only for a hit, one bucket.
//
// A bucket holds a 128-bit fingerprint instead of the ID: the ID's own 64 random bits, and a hash of
// the whole ID under a random seed. The table therefore cannot list its keys.
package idmap

import (
	"hash/maphash"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// shardBits divides the table, so that one insertion moves at most a 16th of the entries.
	shardBits = 4
	// minBucketCount is a power of two, as is the length of every shard.
	minBucketCount = 8
)

// Map maps IDs to values. The zero value is empty. It is not safe for concurrent modification.
type Map[Value any] struct {
	seed       maphash.Seed // drawn by the first Set
	entryCount int
	shards     [1 << shardBits]shard[Value]
}

// shard uses linear probing, and is at most three quarters full.
type shard[Value any] struct {
	tags       []uint8 // parallel to buckets: zero if empty, else fingerprint.getTag
	buckets    []bucket[Value]
	entryCount int
}

type bucket[Value any] struct {
	fingerprint
	value Value
}

type fingerprint struct{ seededHash, ownHash uint64 }

// getTag uses bits that select neither the shard nor the bucket.
func (key fingerprint) getTag() uint8 { return max(1, uint8(key.seededHash>>40)) }

func (table *Map[Value]) findShard(id *videoid.ID) (*shard[Value], fingerprint) {
	key := fingerprint{seededHash: maphash.Bytes(table.seed, id[:]), ownHash: id.GetHash()}
	return &table.shards[key.seededHash>>(64-shardBits)], key
}

// findTag returns the first bucket from start on that is empty or has the tag.
func (shard *shard[Value]) findTag(start uint64, tag uint8) (index uint64) {
	mask := uint64(len(shard.tags) - 1)
	for index = start & mask; shard.tags[index] != 0 && shard.tags[index] != tag; {
		index = (index + 1) & mask
	}
	return index
}

// findBucket returns the index of the bucket that holds key, or of the empty bucket that would.
func (shard *shard[Value]) findBucket(key fingerprint) (index uint64, isFound bool) {
	for start := key.seededHash; ; start = index + 1 {
		if index = shard.findTag(start, key.getTag()); shard.tags[index] == 0 || shard.buckets[index].fingerprint == key {
			return index, shard.tags[index] != 0
		}
	}
}

// CountEntries returns the number of IDs in the map.
func (table *Map[Value]) CountEntries() int { return table.entryCount }

// Find returns the value of id, or nil. The pointer is valid until the next Set or Delete.
func (table *Map[Value]) Find(id *videoid.ID) *Value {
	if table.entryCount == 0 {
		return nil
	}
	if shard, key := table.findShard(id); shard.entryCount > 0 {
		if index, isFound := shard.findBucket(key); isFound {
			return &shard.buckets[index].value
		}
	}
	return nil
}

// Set adds or replaces the value of id.
func (table *Map[Value]) Set(id *videoid.ID, value Value) {
	if table.seed == (maphash.Seed{}) {
		table.seed = maphash.MakeSeed()
	}
	shard, key := table.findShard(id)
	if 4*shard.entryCount >= 3*len(shard.buckets) {
		shard.resize(max(minBucketCount, 2*len(shard.buckets)))
	}
	index, isFound := shard.findBucket(key)
	if !isFound {
		shard.entryCount++
		table.entryCount++
	}
	shard.tags[index], shard.buckets[index] = key.getTag(), bucket[Value]{key, value}
}

// Delete removes id, if it is present.
func (table *Map[Value]) Delete(id *videoid.ID) {
	if table.Find(id) == nil {
		return
	}
	shard, key := table.findShard(id)
	vacant, _ := shard.findBucket(key)
	// A later entry of the probe sequence moves into the vacant bucket, unless that precedes its first probe.
	mask := uint64(len(shard.buckets) - 1)
	for index := (vacant + 1) & mask; shard.tags[index] != 0; index = (index + 1) & mask {
		if (index-shard.buckets[index].seededHash)&mask >= (index-vacant)&mask {
			shard.tags[vacant], shard.buckets[vacant] = shard.tags[index], shard.buckets[index]
			vacant = index
		}
	}
	shard.tags[vacant], shard.buckets[vacant] = 0, bucket[Value]{}
	shard.entryCount--
	table.entryCount--
	if len(shard.buckets) > minBucketCount && 8*shard.entryCount < len(shard.buckets) {
		shard.resize(len(shard.buckets) / 2)
	}
}

func (shard *shard[Value]) resize(bucketCount int) {
	previous := *shard
	shard.tags, shard.buckets = make([]uint8, bucketCount), make([]bucket[Value], bucketCount)
	for position, tag := range previous.tags {
		if tag != 0 {
			index := shard.findTag(previous.buckets[position].seededHash, 0)
			shard.tags[index], shard.buckets[index] = tag, previous.buckets[position]
		}
	}
}
