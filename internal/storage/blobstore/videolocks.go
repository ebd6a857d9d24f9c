package blobstore

import (
	"slices"
	"sync"
)

// videoLocks locks sets of videos by ID.GetHash. A set is taken all at once, so there is no lock order,
// and there are no stripes, so unrelated batches share a group commit and never wait for each other.
type videoLocks struct {
	mutex    sync.Mutex
	released sync.Cond
	held     map[uint64]bool
}

func newVideoLocks() *videoLocks {
	locks := &videoLocks{held: map[uint64]bool{}}
	locks.released.L = &locks.mutex
	return locks
}

func (l *videoLocks) lockVideos(hashes []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for slices.ContainsFunc(hashes, func(hash uint64) bool { return l.held[hash] }) {
		l.released.Wait()
	}
	for _, hash := range hashes {
		l.held[hash] = true
	}
}

func (l *videoLocks) unlockVideos(hashes []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, hash := range hashes {
		delete(l.held, hash)
	}
	l.released.Broadcast()
}
