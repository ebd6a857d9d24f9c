package pinstore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// The records are stored in three values, called levels. Level 2 has the whole table as of its last write. Each lower
// level has the records that have changed since the last write of the level above it. A save rewrites the lowest level
// that can hold its records, so a request usually writes a few kilobytes, whatever the size of the table.
//
// A start merges all levels. Merging is idempotent, so a level needs no clearing after a write of the one above it,
// and no crash leaves the levels inconsistent.
const (
	levelCount     = 3
	level0Capacity = 256
	// levelFactor is the capacity of level 1 divided by that of level 0.
	levelFactor = 32
)

type keySet map[pin.Key]struct{}

// levelWriter describes the stored values. The holder of lock owns its other fields.
type levelWriter struct {
	lock          *semaphore.Weighted
	savedRevision uint64
	// levelKeys holds, for each level but the last, the videos that its next write must include.
	levelKeys [levelCount - 1]keySet
	hasLevels bool
	// hasRegionalValue is true until a level has replaced the value that releases up to 0.4.0 store.
	hasRegionalValue bool
}

func newLevelWriter() levelWriter {
	return levelWriter{lock: semaphore.NewWeighted(1), levelKeys: [...]keySet{{}, {}}}
}

func getLevelName(level int) string { return blobstore.PinLevelValuePrefix + strconv.Itoa(level) }

// addKey notes a record that the levels from firstLevel on lack.
func (writer *levelWriter) addKey(key pin.Key, firstLevel int) {
	for _, keys := range writer.levelKeys[firstLevel:] {
		keys[key] = struct{}{}
	}
}

// loadRecords merges the stored values. The first repair round restores the records of one that is damaged.
func (store *Store) loadRecords() {
	for level := range levelCount {
		data := store.loadValue(getLevelName(level), level)
		store.writer.hasLevels = store.writer.hasLevels || data != nil
	}
	store.writer.hasRegionalValue = store.loadValue(blobstore.PinsValueName, 0) != nil
}

func (store *Store) loadValue(name string, level int) []byte {
	var list pin.List
	data, err := store.Local.Blobs.GetValue(name)
	if err == nil {
		list, err = pin.DecodeList(data, store.region)
	}
	if err != nil {
		store.Logger.Warn("starting without some pin records", "name", name, "error", err)
	}
	store.table.RaiseVersionFloor(list.VersionFloor)
	now := time.Now()
	for _, record := range list.Records {
		store.table.MergeRecord(record, now)
		store.writer.addKey(record.Key, level)
	}
	return data
}

// SaveRecords returns once every earlier change of the records is fsynced. Concurrent calls share a write.
func (store *Store) SaveRecords(ctx context.Context) error {
	writer := &store.writer
	store.mutex.Lock()
	requiredRevision := store.revision
	store.mutex.Unlock()
	if err := writer.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer writer.lock.Release(1)
	if writer.savedRevision >= requiredRevision && !writer.hasRegionalValue {
		return nil
	}
	revision := store.collectChanges()
	if err := store.saveLevel(); err != nil {
		return fmt.Errorf("save pin records: %w", err)
	}
	writer.savedRevision = revision
	return nil
}

// collectChanges passes the changed keys to the writer, and returns the revision that they complete.
func (store *Store) collectChanges() (revision uint64) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.writer.hasLevels { // Otherwise the next level that is written is the whole table.
		for key := range store.changedKeys {
			store.writer.addKey(key, 0)
		}
	}
	store.changedKeys = keySet{}
	return store.revision
}

// saveLevel rewrites the lowest level that can hold its records, and then removes the value of release 0.4.0.
func (store *Store) saveLevel() error {
	writer := &store.writer
	level, list := store.selectLevel()
	if err := store.Local.SetValue(getLevelName(level), pin.EncodeList(list)); err != nil {
		return err
	}
	writer.hasLevels = true
	for lowerLevel := range level {
		writer.levelKeys[lowerLevel] = keySet{}
	}
	if writer.hasRegionalValue {
		if err := store.Local.SetValue(blobstore.PinsValueName, nil); err != nil {
			return err
		}
		writer.hasRegionalValue = false
	}
	return nil
}

func (store *Store) selectLevel() (level int, list pin.List) {
	capacity := level0Capacity
	for level, keys := range store.writer.levelKeys {
		if store.writer.hasLevels && len(keys) <= capacity {
			return level, store.listRecords(slices.Collect(maps.Keys(keys)))
		}
		capacity *= levelFactor
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	records := slices.Collect(store.table.IterateRecords(store.table.ListGroups()...))
	return levelCount - 1, pin.List{VersionFloor: store.table.GetVersionFloor(), Records: records}
}
