package blobstore

import (
	"fmt"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

// A system call on a stalled disk cannot be interrupted, so the operations that have begun one stay
// blocked. Every other operation on that volume returns ErrStalled until they have ended.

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
