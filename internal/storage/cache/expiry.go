package cache

import "time"

const (
	// MaxAge bounds how long a chunk stays cached, and so how long a node that missed a deletion serves the video.
	MaxAge = time.Hour
	// ExpiryInterval is how often the cache's owner calls ExpireNextPartition.
	ExpiryInterval = MaxAge / 2 / partitionCount
	partitionCount = 30
)

// ExpireNextPartition visits the videos of one hash partition, in rotation, and drops the chunks that it visits for the
// second time. So no entry needs a timestamp, no hit reads a clock, the misses are spread, and no chunk expires before
// half of MaxAge.
func (cache *Cache) ExpireNextPartition() {
	partition := cache.expiryCursor.Add(1) % partitionCount
	for shardIndex := range cache.shards {
		cache.mutex.Lock() // Per shard, so that Add never waits for the whole scan.
		for _, cached := range cache.shards[shardIndex].listEntries() {
			if cached.id.GetHash()%partitionCount != partition {
				continue
			}
			if cached.isExpiring {
				cache.removeEntry(cached)
			}
			cached.isExpiring = true
		}
		cache.mutex.Unlock()
	}
}
