package index

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

// cacheEntryOverheadBytes approximates the memory of a cached object beyond the size of its row.
const cacheEntryOverheadBytes = 896

// objectCache holds decoded objects up to maxBytes. getObject takes no lock, and may run beside any other
// method. The other methods must not run concurrently.
//
// Eviction follows the CLOCK algorithm: a hit only sets isReferenced, which spares the entry once.
type objectCache struct {
	// entriesByName maps an objectName to the same *cachedObject as evictionOrder maps its row's key.
	entriesByName sync.Map
	evictionOrder *simplelru.LRU[string, *cachedObject]
	sizeBytes     int
	maxBytes      int
}

// objectName identifies an object without the allocation that the key of its row needs.
type objectName struct {
	bucketID int64
	key      string
}

type cachedObject struct {
	object       *model.Object
	sizeBytes    int
	isReferenced atomic.Bool
}

func decodeObjectName(rowKey string) objectName {
	return objectName{rowkey.GetBucketID(rowKey), rowKey[rowkey.BucketPrefixBytes:]}
}

func newObjectCache(maxBytes int) *objectCache {
	c := &objectCache{maxBytes: maxBytes}
	// NewLRU fails only for a size below 1.
	c.evictionOrder, _ = simplelru.NewLRU(math.MaxInt, func(rowKey string, evicted *cachedObject) {
		c.entriesByName.Delete(decodeObjectName(rowKey))
		c.sizeBytes -= evicted.sizeBytes
	})
	return c
}

// getObject returns nil for an object that is not cached.
func (c *objectCache) getObject(name objectName) *model.Object {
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

// addObject caches the decoded objectRow, unless its key is already cached.
func (c *objectCache) addObject(objectRow format.Row, object *model.Object) {
	entry := &cachedObject{object: object, sizeBytes: objectRow.GetSizeBytes() + cacheEntryOverheadBytes}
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
func (c *objectCache) evictObject() {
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

func (c *objectCache) removeObject(rowKey string) { c.evictionOrder.Remove(rowKey) }

func (c *objectCache) removeAllObjects() { c.evictionOrder.Purge() }
