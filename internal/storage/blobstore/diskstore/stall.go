package diskstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// A system call on a stalled disk cannot be interrupted, so the operations that have begun one stay blocked. Every
// other operation on that volume returns ErrStalled until they have ended. After Options.MaxStallDuration the volume
// fails, and the blocked operations abandon their system calls and release their locks.

var errStallTimeout = errors.New("the disk is stalled for too long")

// SetMaxStallDuration replaces Options.MaxStallDuration, also for a stall in progress.
func (store *DiskStore) SetMaxStallDuration(duration time.Duration) {
	store.maxStallDuration.Store(int64(duration))
}

// handleStall fails a volume so that its records are rebuilt on the others. The last working volume stays, because its
// failure would gain nothing.
func (store *DiskStore) handleStall(volumeIndex int, duration time.Duration) {
	set, maxDuration := store.volumes.Load(), time.Duration(store.maxStallDuration.Load())
	if set == nil || maxDuration == 0 || duration < maxDuration || len(set.listResponsive()) == 0 {
		return
	}
	if joining := store.joining.Load(); joining != nil {
		set = joining.set
	}
	_ = set.volumes[volumeIndex].markFailed(fmt.Errorf("%w: maxStallDuration=%v", errStallTimeout, maxDuration)) // It is logged.
}

// listResponsive returns the healthy volumes that are not stalled.
func (set *volumeSet) listResponsive() []*volume {
	return slices.DeleteFunc(set.listHealthy(), func(volume *volume) bool { return volume.checkWritable() != nil })
}

// GetResponsiveInventory implements blobstore.Store.
func (store *DiskStore) GetResponsiveInventory() blobstore.Inventory {
	set := store.volumes.Load()
	if !slices.ContainsFunc(set.volumes, func(volume *volume) bool { return volume.isHealthy() && volume.checkWritable() != nil }) {
		return nil
	}
	return volumeList(set.listResponsive())
}

func (volume *volume) wrapStall(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("directory=%q: %w: %w", volume.Path, blobstore.ErrStalled, err)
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
