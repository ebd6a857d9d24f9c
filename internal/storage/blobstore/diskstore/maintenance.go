package diskstore

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"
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
	lastWarningAt   time.Time
	tailStartedAt   time.Time // zero if the tail was empty at the last run
}

func (timer *maintenanceTimer) start(run func()) {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	timer.tailDelay.Store(int64(maxTailAge/4 + rand.N(maxTailAge/4)))
	timer.lastActivityAt, timer.deadline = time.Now(), time.Now().Add(reclaimDelay)
	timer.timer = time.AfterFunc(reclaimDelay, func() {
		timer.runMutex.Lock()
		defer timer.runMutex.Unlock()
		timer.mutex.Lock()
		isStopped := timer.timer == nil
		timer.deadline = time.Time{}
		timer.mutex.Unlock()
		if !isStopped {
			run()
		}
	})
}

func (timer *maintenanceTimer) isStarted() bool {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	return timer.timer != nil
}

func (timer *maintenanceTimer) requestRun(delay time.Duration) {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	if deadline := time.Now().Add(delay); timer.timer != nil && (timer.deadline.IsZero() || deadline.Before(timer.deadline)) {
		timer.deadline = deadline
		timer.timer.Reset(delay)
	}
}

// stop waits for a run in progress.
func (timer *maintenanceTimer) stop() {
	timer.mutex.Lock()
	if timer.timer != nil {
		timer.timer.Stop()
		timer.timer = nil
	}
	timer.mutex.Unlock()
	timer.runMutex.Lock()
	defer timer.runMutex.Unlock()
	timer.tailStartedAt = time.Time{}
}

// isTailLong reports whether the tail has reached factor times its limit.
func (usage *volumeUsage) isTailLong(factor int64) bool {
	return usage.tailRecordCount >= factor*maxTailRecordCount || usage.tailBytes >= factor*maxTailBytes
}

func (volume *volume) scheduleMaintenance() {
	usage := volume.index.getUsage()
	if usage.hasGarbage {
		volume.markErasureDue()
	}
	switch {
	case usage.isTailLong(1):
		volume.maintenance.requestRun(0)
	case usage.hasGarbage || usage.needsLocators || !volume.space.ballast.hasSize(volume.getBallastBytes(&usage)):
		volume.maintenance.requestRun(reclaimDelay)
	case volume.index.database.HasNewTables.Load():
		volume.maintenance.requestRun(idleDelay)
	case usage.tailRecordCount > 0:
		volume.maintenance.requestRun(time.Duration(volume.maintenance.tailDelay.Load()))
	}
}

func (volume *volume) markSegmentDamaged(number uint32) {
	volume.index.updateSegment(number, func(segment *segmentState) { segment.isDamaged = true })
	volume.scheduleMaintenance()
}

// runMaintenance loads missing locators, reclaims space, orders the log, and writes a checkpoint if one is due.
func (store *DiskStore) runMaintenance(volume *volume) {
	timer, now := &volume.maintenance, time.Now()
	if commitCount := store.volumes.Load().countCommits(); commitCount != timer.lastCommitCount {
		timer.lastCommitCount, timer.lastActivityAt = commitCount, now
	}
	if timer.tailStartedAt.IsZero() {
		timer.tailStartedAt = now
	}
	isShortOfSpace := store.volumes.Load().measureFreeSpace(volume).UnreservedBytes < reserve.GetReserveBytes(volume.space.limitBytes.Load())
	isIdle, tailDelay := now.Sub(timer.lastActivityAt) >= idleDelay, time.Duration(timer.tailDelay.Load())
	if !isIdle && !isShortOfSpace {
		tailDelay *= busyTailFactor
	}
	loadErr := store.loadLocators(volume)
	if !isShortOfSpace { // A round longer than erasureDelay has a backlog, and delays the erasures of the next.
		volume.burstStartedAt, volume.pacingDeadline = time.Now(), now.Add(volume.erasureDelay)
	}
	if isShortOfSpace || volume.space.lacksCheckpointSpace.Load() {
		_, _ = volume.updateCheckpointSpace() // The next checkpoint reports the error.
	}
	hasViewers := store.options.HasViewers != nil && store.options.HasViewers()
	err := store.reclaimSpace(volume, isShortOfSpace || isIdle, isShortOfSpace || isIdle && !hasViewers)
	if err == nil {
		err = store.orderLogIfDue(volume)
	}
	volume.pacingDeadline = time.Time{}
	if err == nil || errors.Is(err, errNoMergeSpace) { // Otherwise compaction may need the ballast's space.
		err = errors.Join(err, volume.restoreBallast())
	}
	err = errors.Join(err, loadErr, store.returnOverflow(volume))
	if isIdle {
		timer.lastCommitCount = store.volumes.Load().countCommits() // Compaction's own commits do not end idleness.
	}
	if usage := volume.index.getUsage(); usage.isTailLong(1) || usage.tailRecordCount == 0 || now.Sub(timer.tailStartedAt) >= tailDelay {
		timer.tailStartedAt = time.Time{}
		if checkpointErr := volume.writeCheckpoint(); err == nil {
			err = checkpointErr
		}
		store.volumes.Load().endDropRequests()
		volume.clearErasureMarks() // An idle volume has no further round.
	}
	if err == nil && isIdle {
		volume.checkpointMutex.Lock()
		err = volume.handleError(volume.index.database.CompactGarbage(isShortOfSpace))
		volume.checkpointMutex.Unlock()
	}
	switch {
	case !volume.isHealthy() || store.isClosed.Load():
	case err != nil:
		if now.Sub(timer.lastWarningAt) >= idleDelay { // Refused tombstones request rounds far more often.
			timer.lastWarningAt = now
			store.logger.Warn("storage maintenance will be retried", "directory", volume.Path, "error", err)
		}
		timer.requestRun(idleDelay)
	default:
		volume.scheduleMaintenance()
	}
}

// limitTail makes a writer that outruns the background checkpoint write one itself.
func (volume *volume) limitTail() {
	if usage := volume.index.getUsage(); usage.isTailLong(2) {
		_ = volume.runInterruptibly(volume.writeCheckpoint) // The records are durable, and maintenance retries.
	}
}
