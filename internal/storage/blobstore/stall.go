package blobstore

import (
	"fmt"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

// A system call on a stalled disk cannot be interrupted, so the operations that have begun one stay
// blocked. Every other operation on that volume returns ErrStalled until they have ended.

// stallPollInterval is how often an operation that waits for another one checks for a stall.
const stallPollInterval = diskmonitor.StallTimeout / 8

func (v *volume) wrapStall(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("directory=%q: %w: %w", v.path, ErrStalled, err)
}

// checkReadable precedes the reads of an operation. A frozen file system passes it.
func (v *volume) checkReadable() error { return v.wrapStall(v.monitor.CheckReads()) }

// checkWritable precedes the writes of an operation.
func (v *volume) checkWritable() error { return v.wrapStall(v.monitor.CheckWrites()) }

// checkNoStall returns the error of a stalled volume, if there is one.
func (set *volumeSet) checkNoStall() error {
	for _, v := range set.volumes {
		if err := v.checkWritable(); err != nil {
			return err
		}
	}
	return nil
}

// waitForBroadcast is condition.Wait, but returns after stallPollInterval at the latest.
func waitForBroadcast(condition *sync.Cond) {
	timer := time.AfterFunc(stallPollInterval, condition.Broadcast)
	defer timer.Stop()
	condition.Wait()
}

// waitUntilStalled waits for done, unless checkStall fails first.
func waitUntilStalled(done <-chan struct{}, checkStall func() error) error {
	ticker := time.NewTicker(stallPollInterval)
	defer ticker.Stop()
	for {
		if err := checkStall(); err != nil {
			return err
		}
		select {
		case <-done:
			return nil
		case <-ticker.C:
		}
	}
}

// checkBlockedSince returns the error of a stalled volume if an operation that began at start may be blocked on it.
func (set *volumeSet) checkBlockedSince(start time.Time) error {
	if time.Since(start) < diskmonitor.StallTimeout {
		return nil
	}
	return set.checkNoStall()
}
