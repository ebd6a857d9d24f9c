package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/objectcache"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

func TestInterruptedGatewaySkipsOutcomes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		interrupted := f.openReader(f.database)
		f.putObject("key", "first")
		interrupted.requireText("key", "first")
		f.putObject("key", "second")
		time.Sleep(maxCatchUpDuration + time.Second)

		outcomes, err := interrupted.readOutcomes(t.Context(), interrupted.getHead(), f.getHead())
		requireSuccess(t, err)
		requireEqual(t, "outcomeCount", len(outcomes), 0)
		interrupted.requireText("key", "second")
	})
}

func TestCacheEvictsLeastRecentlyUsedObject(t *testing.T) {
	cache := objectcache.New(3*objectcache.CacheEntryOverheadBytes + 100)
	for keyIndex := range 10 {
		cache.AddObject(format.Row{Key: rowkey.EncodeObjectKey(1, fmt.Sprint(keyIndex))}, &model.Object{})
		cache.GetObject(objectcache.Name{BucketID: 1, Key: "0"})
	}
	var cachedIndexes []int
	for keyIndex := range 10 {
		if cache.GetObject(objectcache.Name{BucketID: 1, Key: fmt.Sprint(keyIndex)}) != nil {
			cachedIndexes = append(cachedIndexes, keyIndex)
		}
	}
	requireEqual(t, "cachedIndexes", cachedIndexes, []int{0, 8, 9})
}

func TestIdleWriterRepeatsLostCommit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		restoreTables(t, f.database, f.putWithBackup("key", "text"))
		time.Sleep(election.LeaseDuration)
		f.requireText("key", "text")
	})
}

func TestConfigurationIsNotOlderThanItsPoll(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		backup := dumpTables(t, f.database)
		f.submitRequest(model.Request{DeleteBucket: &model.DeleteBucket{Name: testBucket}}, nil)
		store := pausingStore{f.videos, make(chan func(), 1)}
		store.pauses <- func() { restoreTables(t, f.database, backup) }
		_, err := newIndex(storage{f.database, store, f.key}, f.options).GetBucket(t.Context(), testBucket)
		requireError(t, err, ErrUnavailable)
	})
}
