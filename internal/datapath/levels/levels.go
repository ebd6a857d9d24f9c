// Package levels saves a large table of mergeable records in three values, so that a change usually writes a few kilobytes.
//
// The last level has the whole table as of its last write. Each lower level has the records that have changed since the last
// write of the level above it. A save rewrites the lowest level that can hold its records.
//
// A start merges all levels. Merging is idempotent, so a level needs no clearing after a write of the one above it,
// and no crash leaves the levels inconsistent.
package levels

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// Count is the number of levels, and Last is the one that has the whole table.
	Count = 3
	Last  = Count - 1

	level0Capacity = 256
	// levelFactor is the capacity of level 1 divided by that of level 0.
	levelFactor = 32
)

// Writer decides which level to write, and with which records. It is safe for concurrent use.
type Writer[Key comparable] struct {
	writeLevel func(level int, keys []Key) error

	mutex       sync.Mutex
	changedKeys map[Key]struct{} // Since the last save began.
	revision    uint64           // Counts the changes that need a save.

	// The holder of saveLock owns the remaining fields.
	saveLock      *semaphore.Weighted
	savedRevision uint64
	// levelKeys holds, for each level but the last, the records that its next write must include.
	levelKeys [Last]map[Key]struct{}
	hasLevels bool
}

// NewWriter returns a Writer. writeLevel must fsync the current records of keys, or the whole table if level is Last.
// Its calls do not overlap.
func NewWriter[Key comparable](writeLevel func(level int, keys []Key) error) *Writer[Key] {
	return &Writer[Key]{
		writeLevel: writeLevel, changedKeys: map[Key]struct{}{}, saveLock: semaphore.NewWeighted(1), levelKeys: [...]map[Key]struct{}{{}, {}},
	}
}

// MarkLoaded notes that a stored level has the records of keys. It must precede the first Save, which writes the whole table
// unless a level was loaded.
func (writer *Writer[Key]) MarkLoaded(level int, keys []Key) {
	writer.hasLevels = true
	for _, key := range keys {
		writer.addKey(key, level)
	}
}

// addKey notes a record that the levels above firstLevel lack.
func (writer *Writer[Key]) addKey(key Key, firstLevel int) {
	for _, keys := range writer.levelKeys[firstLevel:] {
		keys[key] = struct{}{}
	}
}

// MarkChanged makes the next Save write a level, with the records of keys.
func (writer *Writer[Key]) MarkChanged(keys ...Key) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.revision++
	for _, key := range keys {
		writer.changedKeys[key] = struct{}{}
	}
}

// Save returns once the change of every earlier MarkChanged is fsynced. Concurrent calls share a write.
func (writer *Writer[Key]) Save(ctx context.Context) error {
	writer.mutex.Lock()
	requiredRevision := writer.revision
	writer.mutex.Unlock()
	if err := writer.saveLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer writer.saveLock.Release(1)
	if writer.savedRevision >= requiredRevision {
		return nil
	}
	revision := writer.collectChanges()
	level, keys := writer.selectLevel()
	if err := writer.writeLevel(level, keys); err != nil {
		return err
	}
	writer.savedRevision, writer.hasLevels = revision, true
	for lowerLevel := range level {
		writer.levelKeys[lowerLevel] = map[Key]struct{}{}
	}
	return nil
}

// collectChanges moves changedKeys to levelKeys, and returns the revision that they complete.
func (writer *Writer[Key]) collectChanges() (revision uint64) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.hasLevels { // Otherwise the next level that is written is the whole table.
		for key := range writer.changedKeys {
			writer.addKey(key, 0)
		}
	}
	writer.changedKeys = map[Key]struct{}{}
	return writer.revision
}

func (writer *Writer[Key]) selectLevel() (level int, keys []Key) {
	capacity := level0Capacity
	for level, keys := range writer.levelKeys {
		if writer.hasLevels && len(keys) <= capacity {
			return level, slices.Collect(maps.Keys(keys))
		}
		capacity *= levelFactor
	}
	return Last, nil
}
