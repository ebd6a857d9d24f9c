package indexdb

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const maxIndexCompactionCount = 2

// compactionScheduler replaces Pebble's default scheduler, which wakes up ten times a second in an
// idle process and cannot be paused after an error.
type compactionScheduler struct {
	isPaused     atomic.Bool
	runningCount atomic.Int32

	mutex    sync.Mutex // never taken under Pebble's mutex
	database pebble.DBForCompaction
}

// Register implements pebble.CompactionScheduler.
func (scheduler *compactionScheduler) Register(_ int, database pebble.DBForCompaction) {
	scheduler.database = database
}

// Unregister implements pebble.CompactionScheduler.
func (scheduler *compactionScheduler) Unregister() {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.database = nil
	scheduler.isPaused.Store(true)
}

// TrySchedule implements pebble.CompactionScheduler.
func (scheduler *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if scheduler.runningCount.Add(1) > maxIndexCompactionCount || scheduler.isPaused.Load() {
		scheduler.runningCount.Add(-1)
		return false, nil
	}
	return true, scheduler
}

// Done implements pebble.CompactionGrantHandle: it passes the grant to a waiting compaction.
func (scheduler *compactionScheduler) Done() {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.runningCount.Add(-1)
	scheduler.grantWaitingLocked()
}

// setPaused starts the compaction that a pause has refused, because Pebble asks for no other until that one has run.
func (scheduler *compactionScheduler) setPaused(isPaused bool) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if scheduler.database != nil && scheduler.isPaused.Swap(isPaused) {
		scheduler.grantWaitingLocked()
	}
}

func (scheduler *compactionScheduler) grantWaitingLocked() {
	for range maxIndexCompactionCount {
		if isGranted, _ := scheduler.TrySchedule(); !isGranted {
			return
		}
		if isWaiting, _ := scheduler.database.GetWaitingCompaction(); !isWaiting || !scheduler.database.Schedule(scheduler) {
			scheduler.runningCount.Add(-1)
			return
		}
	}
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (*compactionScheduler) UpdateGetAllowedWithoutPermission() {}

// Started implements pebble.CompactionGrantHandle.
func (*compactionScheduler) Started() {}

// MeasureCPU implements pebble.CompactionGrantHandle.
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements pebble.CompactionGrantHandle.
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
