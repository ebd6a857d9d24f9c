package diskstore

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
)

func TestWaiterPrecedesRepeatedWriter(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The writer then always runs before the waiter that it has woken.
	type runFunc = func(action func())
	for name, createLock := range map[string]func() (runWriter, runWaiter runFunc){
		"videos": func() (runFunc, runFunc) {
			locks, hashes := newVideoLocks(), []uint64{1, 2}
			runLocked := func(action func()) {
				defer locks.unlockVideos(hashes, locks.lockVideos(hashes, func(time.Time) error { return nil }))
				action()
			}
			return runLocked, runLocked
		},
		"log": func() (runFunc, runFunc) {
			log := &segmentLog{volume: &volume{volumeSpec: volumeSpec{monitor: &diskmonitor.Monitor{}, diskQueue: diskqueue.NewScheduler()}}}
			log.leaderLeft.L = &log.mutex
			isFirst := true
			return func(action func()) {
				if isFirst {
					isFirst = false
					log.runExclusively(action)
					return
				}
				log.commitOperations(nil)
				action()
			}, log.runExclusively
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				runWriter, runWaiter := createLock()
				var hasWaiterRun atomic.Bool
				runWriter(func() {
					go runWaiter(func() { hasWaiterRun.Store(true) })
					synctest.Wait()
				})
				runWriter(func() {
					if !hasWaiterRun.Load() {
						t.Error("the writer has acquired the lock again before the waiter")
					}
				})
			})
		})
	}
}
