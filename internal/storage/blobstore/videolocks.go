package blobstore

import (
	"sync"
	"time"
)

// videoLocks locks sets of videos by ID.GetHash. A set is taken all at once, so there is no lock order,
// and there are no stripes, so unrelated batches share a group commit and never wait for each other.
// A waiting call reserves its videos against later calls, which could otherwise starve it.
type videoLocks struct {
	mutex      sync.Mutex
	released   sync.Cond
	lockedAt   map[uint64]time.Time
	reservedBy map[uint64]uint64 // the lowest ticket that waits for a hash
	lastTicket uint64
}

func newVideoLocks() *videoLocks {
	locks := &videoLocks{lockedAt: map[uint64]time.Time{}, reservedBy: map[uint64]uint64{}}
	locks.released.L = &locks.mutex
	return locks
}

// lockVideos leaves out the videos whose lock holder fails checkHolder, and returns those errors by hash.
func (locks *videoLocks) lockVideos(hashes []uint64, checkHolder func(lockedAt time.Time) error) (skipped map[uint64]error) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	locks.lastTicket++
	ticket := locks.lastTicket
	for index := 0; index < len(hashes); index++ {
		lockedAt, isLocked := locks.lockedAt[hashes[index]]
		if !isLocked && !locks.isReservedBefore(hashes[index], ticket) || skipped[hashes[index]] != nil {
			continue
		}
		var err error
		if isLocked {
			err = checkHolder(lockedAt)
		}
		if err == nil {
			locks.reserveVideos(hashes, ticket)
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
		if locks.reservedBy[hash] == ticket {
			delete(locks.reservedBy, hash)
		}
	}
	return skipped
}

func (locks *videoLocks) isReservedBefore(hash, ticket uint64) bool {
	owner, isReserved := locks.reservedBy[hash]
	return isReserved && owner < ticket
}

func (locks *videoLocks) reserveVideos(hashes []uint64, ticket uint64) {
	for _, hash := range hashes {
		if !locks.isReservedBefore(hash, ticket) {
			locks.reservedBy[hash] = ticket
		}
	}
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
