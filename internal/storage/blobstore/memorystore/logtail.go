package memorystore

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// checkpointDelay is the time without a new tombstone after which the earlier ones count as checkpointed.
const checkpointDelay = time.Minute

// logTail models the tombstones after a disk's last checkpoint.
type logTail struct {
	writtenIDs, replayedIDs []videoid.ID
	writtenAt               time.Time
}

func (tail *logTail) listUncheckpointed() []videoid.ID {
	if time.Since(tail.writtenAt) >= checkpointDelay {
		return nil
	}
	return tail.writtenIDs
}

func (tail *logTail) addTombstone(id videoid.ID) {
	tail.writtenIDs, tail.writtenAt = append(tail.listUncheckpointed(), id), time.Now()
}

// replayTombstones returns the tail after a restart.
func (tail *logTail) replayTombstones() logTail {
	return logTail{replayedIDs: tail.listUncheckpointed()}
}

// ListReplayedTombstones implements blobstore.Store.
func (store *Store) ListReplayedTombstones() []videoid.ID {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return slices.Clone(store.tail.replayedIDs)
}

// WriteCheckpoint keeps a restart from replaying the tombstones written so far.
func (store *Store) WriteCheckpoint() {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.tail.writtenIDs = nil
}
