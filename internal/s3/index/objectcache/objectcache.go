// Package objectcache keeps the decoded objects of the S3 index in memory. The caller decides when an entry is valid.
package objectcache

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

// CacheEntryOverheadBytes approximates the memory of a cached object beyond the size of its row.
const CacheEntryOverheadBytes = 896

// Cache holds decoded objects up to maxBytes. GetObject takes no lock, and may run beside any other
// method. The other methods must not run concurrently.
//
// Eviction follows the CLOCK algorithm: a hit only sets isReferenced, which spares the entry once.
type Cache struct {
	// entriesByName maps a Name to the same *cachedObject as evictionOrder maps its row's key.
	entriesByName sync.Map
	evictionOrder *simplelru.LRU[string, *cachedObject]
	sizeBytes     int
	maxBytes      int
}

// Name identifies an object without the allocation that the key of its row needs.
type Name struct {
	BucketID int64
	Key      string
}

type cachedObject struct {
	object       *model.Object
	sizeBytes    int
	isReferenced atomic.Bool
}

func decodeObjectName(rowKey string) Name {
	return Name{rowkey.GetBucketID(rowKey), rowKey[rowkey.BucketPrefixBytes:]}
}

// New returns an empty cache.
func New(maxBytes int) *Cache {
	c := &Cache{maxBytes: maxBytes}
	// NewLRU fails only for a size below 1.
	c.evictionOrder, _ = simplelru.NewLRU(math.MaxInt, func(rowKey string, evicted *cachedObject) {
		c.entriesByName.Delete(decodeObjectName(rowKey))
		c.sizeBytes -= evicted.sizeBytes
	})
	return c
}

// GetObject returns nil for an object that is not cached.
func (c *Cache) GetObject(name Name) *model.Object {
	value, isCached := c.entriesByName.Load(name)
	if !isCached {
		return nil
	}
	entry := value.(*cachedObject)
	// Without this test, every hit of a popular object would write to a cache line that all cores share.
	if !entry.isReferenced.Load() {
		entry.isReferenced.Store(true)
	}
	return entry.object
}

// AddObject caches the decoded objectRow, unless its key is already cached.
func (c *Cache) AddObject(objectRow format.Row, object *model.Object) {
	entry := &cachedObject{object: object, sizeBytes: objectRow.GetSizeBytes() + CacheEntryOverheadBytes}
	if entry.sizeBytes > c.maxBytes || c.evictionOrder.Contains(objectRow.Key) {
		return
	}
	for c.sizeBytes+entry.sizeBytes > c.maxBytes {
		c.evictObject()
	}
	c.sizeBytes += entry.sizeBytes
	c.evictionOrder.Add(objectRow.Key, entry)
	c.entriesByName.Store(decodeObjectName(objectRow.Key), entry)
}

// evictObject spares at most maxSparedCount entries, which bounds its duration if all are referenced.
func (c *Cache) evictObject() {
	const maxSparedCount = 64
	for range maxSparedCount {
		rowKey, oldest, _ := c.evictionOrder.GetOldest()
		if !oldest.isReferenced.Load() {
			break
		}
		oldest.isReferenced.Store(false)
		c.evictionOrder.Get(rowKey) // Makes it the newest.
	}
	c.evictionOrder.RemoveOldest()
}

// RemoveObject ignores a key that is not cached.
func (c *Cache) RemoveObject(rowKey string) { c.evictionOrder.Remove(rowKey) }

// RemoveAllObjects empties the cache.
func (c *Cache) RemoveAllObjects() { c.evictionOrder.Purge() }
