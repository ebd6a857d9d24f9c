package diskstore

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnlockDoesNotWakeUnrelatedWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 100
		locks, checkCount := newVideoLocks(), 0
		runLocked := func(hash uint64, action func()) {
			defer locks.unlockVideos([]uint64{hash}, locks.lockVideos([]uint64{hash}, func(time.Time) error {
				checkCount++
				return nil
			}))
			action()
		}
		runLocked(1, func() {
			for range waiterCount {
				go runLocked(1, func() {})
			}
			for range 100 {
				runLocked(2, synctest.Wait)
			}
		})
		if synctest.Wait(); checkCount > waiterCount {
			t.Errorf("checkCount=%d exceeds waiterCount=%d", checkCount, waiterCount)
		}
	})
}

func TestVideoLocksAreExclusiveWithDuplicateAndSkippedHashes(t *testing.T) {
	const hashCount = 8
	locks := newVideoLocks()
	var isLocked [hashCount]atomic.Bool
	var workers sync.WaitGroup
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 0))
		checkHolder := func(time.Time) error { return []error{nil, nil, nil, errors.New("stalled")}[random.IntN(4)] }
		workers.Go(func() {
			for range 500 {
				hashes := []uint64{random.Uint64N(hashCount), random.Uint64N(hashCount), random.Uint64N(hashCount)}
				skipped := locks.lockVideos(hashes, checkHolder)
				for _, isAcquiring := range []bool{true, false} {
					for _, hash := range slices.Compact(slices.Sorted(slices.Values(hashes))) {
						if skipped[hash] == nil && isLocked[hash].Swap(isAcquiring) == isAcquiring {
							t.Errorf("hash=%d has two lock holders", hash)
						}
					}
					runtime.Gosched()
				}
				locks.unlockVideos(hashes, skipped)
			}
		})
	}
	if workers.Wait(); len(locks.owners)+len(locks.waiters) > 0 {
		t.Errorf("owners=%v waiters=%v, expected none", locks.owners, locks.waiters)
	}
}
