package resumable

import (
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/storage/partialfile"
)

const (
	minRetryDelay   = time.Second
	maxCleanupDelay = time.Minute
)

// backoff spaces the attempts of one task. The zero value is due.
type backoff struct {
	delay   time.Duration
	retryAt time.Time
}

func (retry *backoff) isDue() bool { return !time.Now().Before(retry.retryAt) }

func (retry *backoff) recordOutcome(err error, maxDelay time.Duration) {
	if err == nil {
		*retry = backoff{}
		return
	}
	retry.delay = min(max(2*retry.delay, minRetryDelay), maxDelay)
	retry.retryAt = time.Now().Add(retry.delay)
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// recover continues an upload that an earlier process has left.
func (upload *upload) recover() {
	state := &upload.record
	if !state.isCompleted() {
		_ = upload.reserveSpace(true) // It fails only on a stalled or failed volume, which admits no write.
		info, err := upload.files.fileSystem.Stat(upload.files.getPath(dataSuffix))
		upload.needsCompletion = state.hasID() || err == nil && info.Size() >= partialfile.GetFileBytes(state.SizeBytes)
		if state.hasID() { // Its video may be durable, so its callback must survive an outage of any length.
			state.ExpiresAt = getLater(state.ExpiresAt, time.Now().Add(upload.service.options.Lifetime))
		}
	}
	upload.countPendingCallback()
	upload.scheduleMaintenance(time.Now())
}

// scheduleMaintenance has runMaintenance called at dueAt or earlier.
func (upload *upload) scheduleMaintenance(dueAt time.Time) {
	if !upload.dueAt.IsZero() && !dueAt.Before(upload.dueAt) {
		return
	}
	if upload.timer != nil {
		upload.timer.Stop()
	}
	upload.dueAt = dueAt
	upload.timer = time.AfterFunc(time.Until(dueAt), func() { upload.service.startTask(upload.runMaintenance) })
}

// runMaintenance does all work that is due and needs no client.
func (upload *upload) runMaintenance() {
	upload.maintenanceMutex.Lock()
	defer upload.maintenanceMutex.Unlock()
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	if upload.dueAt = (time.Time{}); upload.isRemoved {
		return
	}
	if upload.record.hasPendingCallback() && upload.callbackRetry.isDue() {
		upload.callbackRetry.recordOutcome(upload.deliverCallback(), maxCallbackDelay)
	}
	if upload.cleanupRetry.isDue() {
		err := errors.Join(upload.eraseDataIfEnded(), upload.deleteWithdrawnIDs(), upload.removeIfSettled())
		upload.cleanupRetry.recordOutcome(err, maxCleanupDelay)
	}
	if upload.isRemoved {
		upload.timer.Stop()
		return
	}
	if upload.needsCompletion && !upload.hasEnded() && upload.completionRetry.isDue() {
		upload.startCompletion()
	}
	upload.scheduleNextTask()
}

// scheduleNextTask leaves out what follows a completion in progress, whose end schedules the maintenance.
func (upload *upload) scheduleNextTask() {
	if upload.record.hasPendingCallback() {
		upload.scheduleMaintenance(getLater(upload.callbackRetry.retryAt, time.Now()))
	}
	if upload.completion != nil {
		return
	}
	if upload.needsCompletion && !upload.hasEnded() {
		upload.scheduleMaintenance(getLater(upload.completionRetry.retryAt, time.Now()))
	}
	cleanupAt := upload.getRemovalTime()
	if len(upload.record.WithdrawnIDs) > 0 || upload.hasData && upload.hasEnded() {
		cleanupAt = time.Now()
	} else if upload.hasData {
		cleanupAt = upload.record.ExpiresAt
	} else if upload.record.hasPendingCallback() {
		return
	}
	upload.scheduleMaintenance(getLater(cleanupAt, upload.cleanupRetry.retryAt))
}

// hasEnded reports whether the upload needs its bytes no more. A terminated one that has an ID is still completed.
func (upload *upload) hasEnded() bool {
	state := &upload.record
	return state.isCompleted() || upload.hasExpired() || upload.isLost || !upload.hasData || state.IsTerminated && !state.hasID()
}

func (upload *upload) eraseDataIfEnded() error {
	if !upload.hasData || upload.completion != nil || !upload.hasEnded() {
		return nil
	}
	if err := upload.files.removeFiles(dataSuffix); err != nil {
		return err
	}
	if !upload.record.isCompleted() && !upload.record.IsTerminated {
		upload.service.metrics.expiredUploads.Inc()
	}
	upload.releaseData()
	return nil
}

// getRemovalTime returns the time until which a request may need the record.
func (upload *upload) getRemovalTime() time.Time {
	if upload.record.IsTerminated {
		return upload.record.KeyExpiresAt
	}
	return getLater(upload.record.ExpiresAt, upload.record.KeyExpiresAt)
}

func (upload *upload) removeIfSettled() error {
	state := &upload.record
	if upload.hasData || len(state.WithdrawnIDs) > 0 || state.hasPendingCallback() || time.Now().Before(upload.getRemovalTime()) {
		return nil
	}
	if err := upload.files.removeFiles(recordSuffix); err != nil {
		return err
	}
	upload.unregister()
	return nil
}

// expireIfSettled ends the life of a completed upload that only its Location still needs.
func (upload *upload) expireIfSettled() (hasExpired bool) {
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	state, now := &upload.record, time.Now()
	if !state.isCompleted() || state.hasPendingCallback() || now.Before(state.KeyExpiresAt) {
		return false
	}
	state.ExpiresAt = now
	upload.scheduleMaintenance(now)
	return true
}
