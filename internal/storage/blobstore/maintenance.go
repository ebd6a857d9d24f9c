package blobstore

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// reclaimDelay lets garbage accumulate between two rounds of reclamation.
	reclaimDelay = time.Second
	// idleDelay is the time without a commit on any volume after which one reclaims small amounts too.
	idleDelay = 3 * time.Second

	// A checkpoint is due when the tail, which a restart replays, reaches any of these limits.
	// The age applies once the volume is idle. A busy one waits busyTailFactor times its tailDelay.
	maxTailAge         = time.Minute
	busyTailFactor     = 8
	maxTailRecordCount = 64 << 10
	maxTailBytes       = 256 << 20
	// maxReplayRecordCount is more than writers can add before limitTail stops them.
	maxReplayRecordCount = 4 * maxTailRecordCount
)

// maintenanceTimer runs a function at the earliest requested time, never concurrently with itself.
// With no request it costs nothing: no goroutine and no wake-up.
type maintenanceTimer struct {
	mutex    sync.Mutex
	timer    *time.Timer // nil before start and after stop
	deadline time.Time   // zero if no run is requested
	// tailDelay is random, because nodes that share cores would stall reads by checkpointing together.
	tailDelay atomic.Int64

	runMutex sync.Mutex
	// Owned by the running function.
	lastCommitCount uint64
	lastActivityAt  time.Time
	tailStartedAt   time.Time // zero if the tail was empty at the last run
}

func (t *maintenanceTimer) start(run func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tailDelay.Store(int64(maxTailAge/4 + rand.N(maxTailAge/4)))
	t.lastActivityAt, t.deadline = time.Now(), time.Now().Add(reclaimDelay)
	t.timer = time.AfterFunc(reclaimDelay, func() {
		t.runMutex.Lock()
		defer t.runMutex.Unlock()
		t.mutex.Lock()
		isStopped := t.timer == nil
		t.deadline = time.Time{}
		t.mutex.Unlock()
		if !isStopped {
			run()
		}
	})
}

func (t *maintenanceTimer) isStarted() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.timer != nil
}

func (t *maintenanceTimer) requestRun(delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if deadline := time.Now().Add(delay); t.timer != nil && (t.deadline.IsZero() || deadline.Before(t.deadline)) {
		t.deadline = deadline
		t.timer.Reset(delay)
	}
}

// stop waits for a run in progress.
func (t *maintenanceTimer) stop() {
	t.mutex.Lock()
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
	t.mutex.Unlock()
	t.runMutex.Lock()
	defer t.runMutex.Unlock()
	t.tailStartedAt = time.Time{}
}

// isTailLong reports whether the tail has reached factor times its limit.
func (usage *volumeUsage) isTailLong(factor int64) bool {
	return usage.tailRecordCount >= factor*maxTailRecordCount || usage.tailBytes >= factor*maxTailBytes
}

func (v *volume) scheduleMaintenance() {
	usage := v.index.getUsage()
	if usage.hasGarbage {
		v.markErasureDue()
	}
	switch {
	case usage.isTailLong(1):
		v.maintenance.requestRun(0)
	case usage.hasGarbage || usage.needsLocators || !v.space.ballast.hasSize(v.getBallastBytes(usage.allocatedBytes)):
		v.maintenance.requestRun(reclaimDelay)
	case usage.tailRecordCount > 0:
		v.maintenance.requestRun(time.Duration(v.maintenance.tailDelay.Load()))
	}
}

func (v *volume) markSegmentDamaged(number uint32) {
	v.index.updateSegment(number, func(segment *segmentState) { segment.isDamaged = true })
	v.scheduleMaintenance()
}

// runMaintenance loads missing locators, reclaims space and writes a checkpoint if one is due.
func (s *DiskStore) runMaintenance(v *volume) {
	timer, now := &v.maintenance, time.Now()
	if commitCount := s.volumes.Load().countCommits(); commitCount != timer.lastCommitCount {
		timer.lastCommitCount, timer.lastActivityAt = commitCount, now
	}
	if timer.tailStartedAt.IsZero() {
		timer.tailStartedAt = now
	}
	isShortOfSpace := s.volumes.Load().measureFreeSpace(v).unreservedBytes < getReserveBytes(v.space.limitBytes)
	isIdle, tailDelay := now.Sub(timer.lastActivityAt) >= idleDelay, time.Duration(timer.tailDelay.Load())
	if !isIdle && !isShortOfSpace {
		tailDelay *= busyTailFactor
	}
	loadErr := s.loadLocators(v)
	err := s.reclaimSpace(v, isShortOfSpace || isIdle)
	if err == nil { // Otherwise compaction may need the ballast's space.
		err = v.restoreBallast()
	}
	err = errors.Join(err, loadErr, s.returnOverflow(v))
	if isIdle {
		timer.lastCommitCount = s.volumes.Load().countCommits() // Compaction's own commits do not end idleness.
	}
	if usage := v.index.getUsage(); usage.isTailLong(1) || usage.tailRecordCount == 0 || now.Sub(timer.tailStartedAt) >= tailDelay {
		timer.tailStartedAt = time.Time{}
		if checkpointErr := v.writeCheckpoint(); err == nil {
			err = checkpointErr
		}
	}
	switch {
	case !v.isHealthy() || s.isClosed.Load():
	case err != nil:
		s.logger.Warn("storage maintenance will be retried", "directory", v.path, "error", err)
		timer.requestRun(idleDelay)
	default:
		v.scheduleMaintenance()
	}
}

// limitTail makes a writer that outruns the background checkpoint write one itself.
func (v *volume) limitTail() {
	if usage := v.index.getUsage(); usage.isTailLong(2) {
		_ = v.writeCheckpoint() // The records are durable, and maintenance retries.
	}
}
