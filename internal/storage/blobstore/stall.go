package blobstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

// A system call on a stalled disk cannot be interrupted, so the operations that have begun one stay blocked. Every
// other operation on that volume returns ErrStalled until they have ended. After Options.MaxStallDuration the volume
// fails, and the blocked operations abandon their system calls and release their locks.

var errStallTimeout = errors.New("the disk is stalled for too long")

// handleStall fails a volume so that its records are rebuilt on the others. The last working volume stays, because its
// failure would gain nothing.
func (store *DiskStore) handleStall(volumeIndex int, duration time.Duration) {
	set, maxDuration := store.volumes.Load(), store.options.MaxStallDuration
	if set == nil || maxDuration == 0 || duration < maxDuration || len(set.listResponsive()) == 0 {
		return
	}
	if joining := store.joining.Load(); joining != nil {
		set = joining.set
	}
	_ = set.volumes[volumeIndex].markFailed(fmt.Errorf("%w: maxStallDuration=%v", errStallTimeout, maxDuration)) // It is logged.
}

// callInterruptibly runs call, which does I/O on volume, on another goroutine, and abandons it if the volume fails.
// So call must use no memory that the caller uses after an error.
func callInterruptibly[Result any](volume *volume, call func() (Result, error)) (result Result, err error) {
	if !volume.callGate.TryRLock() {
		return result, volume.newAbandonedError()
	}
	var callResult Result
	done := make(chan error, 1)
	go func() {
		defer volume.callGate.RUnlock()
		var err error
		if volume.isHealthy() {
			callResult, err = call()
		} else {
			err = volume.newAbandonedError()
		}
		done <- err
	}()
	select {
	case err := <-done:
		return callResult, err
	case <-volume.failed:
		return result, volume.newAbandonedError()
	}
}

// newAbandonedError does not wrap the cause of the failure, which would pass for the result of the call.
func (volume *volume) newAbandonedError() error {
	return fmt.Errorf("%w: %s", ErrUnavailable, volume.checkHealthy().Error())
}

// waitForAbandonedCalls needs a volume that is no longer healthy, so that no new call starts.
func (volume *volume) waitForAbandonedCalls() {
	volume.callGate.Lock()
	defer volume.callGate.Unlock()
}

// closeFile closes a file of the volume once no abandoned call can use it.
func (volume *volume) closeFile(file io.Closer) {
	if volume.isHealthy() {
		closeQuietly(file)
		return
	}
	go func() {
		volume.waitForAbandonedCalls()
		closeQuietly(file)
	}()
}

// releaseUnlessAbandoned releases the buffer of a file operation that returned err.
func releaseUnlessAbandoned(used *buffer.Buffer, err error) {
	if !errors.Is(err, ErrUnavailable) {
		used.Release()
	}
}

// runInterruptibly is callInterruptibly without a result.
func (volume *volume) runInterruptibly(call func() error) error {
	_, err := callInterruptibly(volume, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// listResponsive returns the healthy volumes that are not stalled.
func (set *volumeSet) listResponsive() []*volume {
	return slices.DeleteFunc(set.listHealthy(), func(volume *volume) bool { return volume.checkWritable() != nil })
}

// GetResponsiveInventory implements Store.
func (store *DiskStore) GetResponsiveInventory() Inventory {
	set := store.volumes.Load()
	if !slices.ContainsFunc(set.volumes, func(volume *volume) bool { return volume.isHealthy() && volume.checkWritable() != nil }) {
		return nil
	}
	return volumeList(set.listResponsive())
}

// CanStoreFragments reports whether a capacity volume is neither failed nor stalled.
func (store *DiskStore) CanStoreFragments() bool {
	return slices.ContainsFunc(store.volumes.Load().listResponsive(), func(volume *volume) bool { return volume.Class == classCapacity })
}

func (volume *volume) wrapStall(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("directory=%q: %w: %w", volume.path, ErrStalled, err)
}

// checkReadable precedes the reads of an operation. A frozen file system passes it.
func (volume *volume) checkReadable() error { return volume.wrapStall(volume.monitor.CheckReads()) }

// checkWritable precedes the writes of an operation.
func (volume *volume) checkWritable() error { return volume.wrapStall(volume.monitor.CheckWrites()) }

// checkNoStall returns the error of a stalled volume, if there is one.
func (set *volumeSet) checkNoStall() error {
	for _, volume := range set.volumes {
		if err := volume.checkWritable(); err != nil {
			return err
		}
	}
	return nil
}

// waitForBroadcast is condition.Wait, but returns after diskmonitor.PollInterval at the latest.
func waitForBroadcast(condition *sync.Cond) {
	timer := time.AfterFunc(diskmonitor.PollInterval, condition.Broadcast)
	defer timer.Stop()
	condition.Wait()
}

// checkBlockedSince returns the error of a stalled volume if an operation that began at start may be blocked on it.
func (set *volumeSet) checkBlockedSince(start time.Time) error {
	if time.Since(start) < diskmonitor.StallTimeout {
		return nil
	}
	return set.checkNoStall()
}
