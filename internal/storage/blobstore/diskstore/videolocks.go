package diskstore

import (
	"slices"
	"sync"
	"time"
)

// videoLocks locks sets of videos by ID.GetHash. A request joins the FIFO queues of all its videos at once, so there is
// neither a lock order nor starvation, and a release wakes only the requests that it unblocks. There are no stripes, so
// unrelated batches share a group commit and never wait for each other.
type videoLocks struct {
	mutex   sync.Mutex
	owners  map[uint64]*lockRequest   // the head of each queue
	waiters map[uint64][]*lockRequest // the rest of it, if any
}

type lockRequest struct {
	blockedCount int // of the queues in which it is a waiter
	unblocked    sync.Cond
	lockedAt     time.Time // zero until lockVideos returns
}

func newVideoLocks() *videoLocks {
	return &videoLocks{owners: map[uint64]*lockRequest{}, waiters: map[uint64][]*lockRequest{}}
}

// lockVideos leaves out the videos whose lock holder fails checkHolder, and returns those errors by hash.
func (locks *videoLocks) lockVideos(hashes []uint64, checkHolder func(lockedAt time.Time) error) (skipped map[uint64]error) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	request := &lockRequest{unblocked: sync.Cond{L: &locks.mutex}}
	for _, hash := range hashes {
		if owner, queue := locks.owners[hash], locks.waiters[hash]; owner == nil {
			locks.owners[hash] = request
		} else if isDuplicate := owner == request || len(queue) > 0 && queue[len(queue)-1] == request; !isDuplicate {
			locks.waiters[hash] = append(queue, request)
			request.blockedCount++
		}
	}
	for request.blockedCount > 0 {
		if skipped == nil {
			skipped = map[uint64]error{}
		}
		if locks.skipStalledVideos(request, hashes, checkHolder, skipped); request.blockedCount > 0 {
			waitForBroadcast(&request.unblocked)
		}
	}
	request.lockedAt = time.Now()
	return skipped
}

// skipStalledVideos removes request from the queues whose lock holder fails checkHolder, and adds those errors to skipped.
func (locks *videoLocks) skipStalledVideos(request *lockRequest, hashes []uint64, checkHolder func(time.Time) error, skipped map[uint64]error) {
	for _, hash := range hashes {
		if skipped[hash] != nil || locks.owners[hash].lockedAt.IsZero() {
			continue
		}
		if err := checkHolder(locks.owners[hash].lockedAt); err != nil {
			skipped[hash] = err
			locks.setWaiters(hash, slices.DeleteFunc(locks.waiters[hash], func(waiter *lockRequest) bool { return waiter == request }))
			request.blockedCount--
		}
	}
}

func (locks *videoLocks) setWaiters(hash uint64, queue []*lockRequest) {
	if locks.waiters[hash] = queue; len(queue) == 0 {
		delete(locks.waiters, hash)
	}
}

func (locks *videoLocks) unlockVideos(hashes []uint64, skipped map[uint64]error) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, hash := range hashes {
		switch owner, queue := locks.owners[hash], locks.waiters[hash]; {
		case skipped[hash] != nil:
		case owner == nil || owner.lockedAt.IsZero(): // An earlier duplicate in hashes has released it.
		case len(queue) == 0:
			delete(locks.owners, hash)
		default:
			locks.owners[hash] = queue[0]
			locks.setWaiters(hash, queue[1:])
			if queue[0].blockedCount--; queue[0].blockedCount == 0 {
				queue[0].unblocked.Signal()
			}
		}
	}
}
