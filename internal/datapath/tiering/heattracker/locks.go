package heattracker

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// LockVideos excludes the other releases of ids until unlock. A release checks the pin and drops the replica under this
// lock, so one that begins after a new pin's lock sees that pin. It takes all locks at once, and holds none while it waits.
func (tracker *Tracker) LockVideos(ctx context.Context, ids []videoid.ID) (unlock func(), err error) {
	unlocked := make(chan struct{})
	for conflict := tracker.tryLockVideos(ids, unlocked); conflict != nil; conflict = tracker.tryLockVideos(ids, unlocked) {
		select {
		case <-conflict:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		for _, id := range ids {
			delete(tracker.videoLocks, id.GetHash())
		}
		close(unlocked)
	}, nil
}

// tryLockVideos returns nil after it has locked ids, or else a channel that closes when a conflicting lock ends.
func (tracker *Tracker) tryLockVideos(ids []videoid.ID, unlocked chan struct{}) (conflict chan struct{}) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, id := range ids {
		if conflict = tracker.videoLocks[id.GetHash()]; conflict != nil {
			return conflict
		}
	}
	for _, id := range ids {
		tracker.videoLocks[id.GetHash()] = unlocked
	}
	return nil
}
