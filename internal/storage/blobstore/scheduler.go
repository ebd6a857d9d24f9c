package blobstore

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
func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

// Unregister implements pebble.CompactionScheduler.
func (s *compactionScheduler) Unregister() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.database = nil
	s.isPaused.Store(true)
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.runningCount.Add(1) > maxIndexCompactionCount || s.isPaused.Load() {
		s.runningCount.Add(-1)
		return false, nil
	}
	return true, s
}

// Done implements pebble.CompactionGrantHandle: it passes the grant to a waiting compaction.
func (s *compactionScheduler) Done() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount.Add(-1)
	for range maxIndexCompactionCount {
		if isGranted, _ := s.TrySchedule(); !isGranted {
			return
		}
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting || !s.database.Schedule(s) {
			s.runningCount.Add(-1)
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
