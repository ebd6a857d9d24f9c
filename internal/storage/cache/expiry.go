package cache

import "time"

const (
	// MaxAge bounds how long a chunk stays cached, and so how long a node that missed a deletion serves the video.
	MaxAge = time.Hour
	// ExpiryInterval is how often the cache's owner calls ExpireNextPartition.
	ExpiryInterval = MaxAge / partitionCount
	partitionCount = 60
)

// ExpireNextPartition drops the videos of one hash partition, in rotation. So no entry needs a
// timestamp, no hit reads a clock, and the misses are spread over MaxAge.
func (cache *Cache) ExpireNextPartition() {
	partition := cache.expiryCursor.Add(1) % partitionCount
	for shardIndex := range cache.shards {
		cache.mutex.Lock() // Per shard, so that Add never waits for the whole scan.
		for _, cached := range cache.shards[shardIndex].listEntries() {
			if cached.id.GetHash()%partitionCount == partition {
				cache.removeEntry(cached)
			}
		}
		cache.mutex.Unlock()
	}
}
