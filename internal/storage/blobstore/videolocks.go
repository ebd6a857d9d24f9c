package blobstore

import (
	"sync"
	"time"
)

// videoLocks locks sets of videos by ID.GetHash. A set is taken all at once, so there is no lock order,
// and there are no stripes, so unrelated batches share a group commit and never wait for each other.
type videoLocks struct {
	mutex    sync.Mutex
	released sync.Cond
	lockedAt map[uint64]time.Time
}

func newVideoLocks() *videoLocks {
	locks := &videoLocks{lockedAt: map[uint64]time.Time{}}
	locks.released.L = &locks.mutex
	return locks
}

// lockVideos leaves out the videos whose lock holder fails checkHolder, and returns those errors by hash.
func (locks *videoLocks) lockVideos(hashes []uint64, checkHolder func(lockedAt time.Time) error) (skipped map[uint64]error) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for index := 0; index < len(hashes); index++ {
		lockedAt, isLocked := locks.lockedAt[hashes[index]]
		if !isLocked || skipped[hashes[index]] != nil {
			continue
		}
		if err := checkHolder(lockedAt); err == nil {
			waitForBroadcast(&locks.released)
			index = -1
		} else if skipped == nil {
			skipped = map[uint64]error{hashes[index]: err}
		} else {
			skipped[hashes[index]] = err
		}
	}
	now := time.Now()
	for _, hash := range hashes {
		if skipped[hash] == nil {
			locks.lockedAt[hash] = now
		}
	}
	return skipped
}

func (locks *videoLocks) unlockVideos(hashes []uint64, skipped map[uint64]error) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, hash := range hashes {
		if skipped[hash] == nil {
			delete(locks.lockedAt, hash)
		}
	}
	locks.released.Broadcast()
}
