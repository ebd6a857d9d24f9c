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
func (s *Store) runWrite(write Write, apply func()) error {
	if err := s.callHook(write); err != nil {
		return err
	}
	s.mutex.Lock()
	if !s.hasCrashed {
		apply()
	}
	s.mutex.Unlock()
	write.IsApplied = true
	return s.callHook(write)
}

func (s *Store) callHook(write Write) error {
	if err := s.checkRunning(); err != nil || s.options.OnWrite == nil {
		return err
	}
	if err := s.options.OnWrite(write); err != nil {
		return err
	}
	return s.checkRunning()
}

func (s *Store) checkRunning() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.hasCrashed {
		return errCrashed
	}
	return nil
}

// Crash makes every later call fail with ErrUnavailable, so goroutines of a dead process cannot write.
// Clone restarts from the content.
func (s *Store) Crash() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasCrashed = true
}

// Clone returns a running store with a copy of the content: a restart, or a snapshot of an old disk.
func (s *Store) Clone(options Options) *Store {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	clone := New(options)
	clone.values, clone.usage = maps.Clone(s.values), s.usage
	for group, videos := range s.groups {
		clone.groups[group] = maps.Clone(videos)
	}
	return clone
}

// Wipe loses all records and values, as when the disks fail under the store.
func (s *Store) Wipe() {
	s.mutex.Lock()
	clear(s.groups)
	clear(s.values)
	s.usage = blobstore.Usage{}
	s.mutex.Unlock()
	if s.options.OnLoss != nil && s.checkRunning() == nil {
		s.options.OnLoss(nil)
	}
}

// Corrupt damages a record silently: it stays listed until it is read or verified.
// It reports whether the record exists.
func (s *Store) Corrupt(key blobstore.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := slices.Clone(s.getRecords(key.ID))
	index := findRecord(records, key)
	if index >= 0 {
		records[index].isCorrupt = true
		s.setRecords(key.ID, records)
	}
	return index >= 0
}

// GetIntactEntry is the truth for an invariant checker: it omits corrupt records and works after Crash.
func (s *Store) GetIntactEntry(id videoid.ID) blobstore.Entry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return buildEntry(id, slices.DeleteFunc(slices.Clone(s.getRecords(id)), func(stored record) bool { return stored.isCorrupt }))
}
