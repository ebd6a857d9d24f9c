package memorystore

import (
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Operation names the method that writes.
type Operation string

// The operations. Staged.Commit is an OperationPut, and a read that finds corruption an OperationDiscard.
const (
	OperationPut      Operation = "put"
	OperationDrop     Operation = "drop"
	OperationDiscard  Operation = "discard"
	OperationSetValue Operation = "set value"
)

// Write describes a write to Options.OnWrite.
type Write struct {
	Operation Operation
	Keys      []blobstore.Key
	IsApplied bool // false in the call before the write, true in the call after it
}

// runWrite runs apply under the mutex, between the two calls of OnWrite.
func (store *Store) runWrite(write Write, apply func()) error {
	if err := store.callHook(write); err != nil {
		return err
	}
	store.mutex.Lock()
	if !store.hasCrashed {
		apply()
	}
	store.mutex.Unlock()
	write.IsApplied = true
	return store.callHook(write)
}

func (store *Store) callHook(write Write) error {
	if err := store.checkRunning(); err != nil || store.options.OnWrite == nil {
		return err
	}
	if err := store.options.OnWrite(write); err != nil {
		return err
	}
	return store.checkRunning()
}

func (store *Store) checkRunning() error {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if store.hasCrashed {
		return errCrashed
	}
	return nil
}

// Crash makes every later call fail with ErrUnavailable, so goroutines of a dead process cannot write.
// Clone restarts from the content.
func (store *Store) Crash() {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.hasCrashed = true
}

// Clone returns a running store with a copy of the content: a restart, or a snapshot of an old disk.
func (store *Store) Clone(options Options) *Store {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	clone := New(options)
	clone.values, clone.usage, clone.volumes = maps.Clone(store.values), store.usage, store.volumes
	clone.tail, clone.unmountedRecords = store.tail.replayTombstones(), store.unmountedRecords
	for group, videos := range store.groups {
		clone.groups[group] = maps.Clone(videos)
	}
	return clone
}

// Wipe loses all records and values, as when the disks fail under the store.
func (store *Store) Wipe() {
	store.mutex.Lock()
	clear(store.groups)
	clear(store.values)
	store.usage, store.tail, store.unmountedRecords = blobstore.Usage{}, logTail{}, nil
	store.mutex.Unlock()
	store.reportVolumeLoss()
}

// Corrupt damages a record silently: it stays listed until it is read or verified.
// It reports whether the record exists.
func (store *Store) Corrupt(key blobstore.Key) bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	records := slices.Clone(store.getRecords(key.ID))
	index := findRecord(records, key)
	if index >= 0 {
		records[index].isCorrupt = true
		store.setRecords(key.ID, records)
	}
	return index >= 0
}

// GetIntactEntry is GetEntry for an invariant checker: it omits corrupt and stalled records, includes unmounted ones,
// and works after Crash.
func (store *Store) GetIntactEntry(id videoid.ID) blobstore.Entry {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return buildEntry(id, slices.DeleteFunc(store.mergeUnmountedRecords(id), func(stored record) bool {
		return stored.isCorrupt || store.isStalled(stored)
	}))
}
