// Package diskmonitor times the file operations on one disk, to tell whether it is stalled or slow.
// It only observes: no operation fails or is delayed because of it. An idle disk runs no timer.
//
// Pebble's vfs.WithDiskHealthChecks does not serve here, because it ignores reads and does not report the end of a stall.
package diskmonitor

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// StallTimeout is the age from which an operation in progress makes its disk stalled.
	StallTimeout = 3 * time.Second
	// PollInterval is how often an operation that waits for another one checks for a stall.
	PollInterval = StallTimeout / 8
	// MaxPendingCount is the number of reads, or of writes, in progress from which a disk counts as stalled.
	// Each occupies a thread, and Go ends a process that exceeds its thread limit.
	MaxPendingCount = 512

	// A latency is the median of the last sampleCount operations, of which minSampleCount ended within maxSampleAge.
	sampleCount    = 9
	minSampleCount = 3
	maxSampleAge   = 30 * time.Second
)

// Monitor is safe for concurrent use. The zero value is ready.
type Monitor struct {
	// OnStall, if set, is called every PollInterval while an operation is older than StallTimeout. duration is the sum
	// of those intervals, so it leaves out the time for which the process was paused.
	OnStall func(duration time.Duration)

	lacksNoWait atomic.Bool // The file system refuses RWF_NOWAIT, as tmpfs and overlayfs do.
	isInMemory  atomic.Bool // It is tmpfs. Only lacksNoWait leads to that check.

	mutex                sync.Mutex
	reads, writes, syncs operationClass
	timer                *time.Timer // runs checkPending
	isTimerArmed         bool        // true whenever an operation is in progress
	stallDuration        time.Duration
}

type operationClass struct {
	startTimes   []time.Time // indexed by operation.slot; zero for a slot in freeSlots
	freeSlots    []int
	overdueCount int // of the operations in progress that started no later than overdueSince
	overdueSince time.Time
	isStalled    atomic.Bool
	samples      [sampleCount]sample
	endedCount   uint64
}

type sample struct {
	endedAt  time.Time
	duration time.Duration
}

// operation is a file operation in progress.
type operation struct {
	monitor *Monitor
	class   *operationClass
	slot    int
}

func (class *operationClass) updateStalled() {
	isStalled := class.overdueCount > 0 || len(class.startTimes)-len(class.freeSlots) >= MaxPendingCount
	if isStalled != class.isStalled.Load() {
		class.isStalled.Store(isStalled)
	}
}

func (monitor *Monitor) beginOperation(class *operationClass) operation {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	slot := len(class.startTimes)
	if lastIndex := len(class.freeSlots) - 1; lastIndex >= 0 {
		slot, class.freeSlots = class.freeSlots[lastIndex], class.freeSlots[:lastIndex]
		class.startTimes[slot] = time.Now()
	} else {
		class.startTimes = append(class.startTimes, time.Now())
	}
	class.updateStalled()
	if monitor.timer == nil {
		monitor.timer = time.AfterFunc(StallTimeout, monitor.checkPending)
	} else if !monitor.isTimerArmed {
		monitor.timer.Reset(StallTimeout)
	}
	monitor.isTimerArmed = true
	return operation{monitor, class, slot}
}

func (op operation) end(isSampled bool) {
	op.monitor.mutex.Lock()
	defer op.monitor.mutex.Unlock()
	class, startedAt := op.class, op.class.startTimes[op.slot]
	class.startTimes[op.slot], class.freeSlots = time.Time{}, append(class.freeSlots, op.slot)
	if class.overdueCount > 0 && !startedAt.After(class.overdueSince) {
		class.overdueCount--
	}
	class.updateStalled()
	if isSampled {
		duration := time.Since(startedAt)
		class.samples[class.endedCount%sampleCount] = sample{startedAt.Add(duration), duration}
		class.endedCount++
	}
}

func (monitor *Monitor) checkPending() {
	if stallDuration, isOverdue := monitor.countOverdueOperations(); isOverdue && monitor.OnStall != nil {
		monitor.OnStall(stallDuration)
	}
}

// countOverdueOperations updates each overdueCount, and arms the timer for the time at which one can next rise.
func (monitor *Monitor) countOverdueOperations() (stallDuration time.Duration, isOverdue bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	overdueSince, delay := time.Now().Add(-StallTimeout), StallTimeout
	monitor.isTimerArmed = false
	for _, class := range []*operationClass{&monitor.reads, &monitor.writes, &monitor.syncs} {
		class.overdueCount, class.overdueSince = 0, overdueSince
		for _, startedAt := range class.startTimes {
			if startedAt.IsZero() {
				continue
			}
			if monitor.isTimerArmed = true; startedAt.After(overdueSince) {
				delay = min(delay, startedAt.Sub(overdueSince))
			} else {
				class.overdueCount, isOverdue = class.overdueCount+1, true
			}
		}
		class.updateStalled()
	}
	if stallDuration, monitor.stallDuration = monitor.stallDuration, 0; isOverdue {
		delay, monitor.stallDuration = PollInterval, stallDuration+PollInterval
	}
	if monitor.isTimerArmed {
		monitor.timer.Reset(delay)
	}
	return stallDuration, isOverdue
}

func (class *operationClass) checkProgress(name string) error {
	if class.isStalled.Load() {
		return fmt.Errorf("operation=%s exceeds stallTimeout=%v or maxPendingCount=%d", name, StallTimeout, MaxPendingCount)
	}
	return nil
}

func (class *operationClass) getLatency() time.Duration {
	var durations []time.Duration
	for _, recent := range class.samples {
		if time.Since(recent.endedAt) <= maxSampleAge {
			durations = append(durations, recent.duration)
		}
	}
	if len(durations) < minSampleCount {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}

// CheckReads returns an error while the disk's reads are stalled.
func (monitor *Monitor) CheckReads() error { return monitor.reads.checkProgress("read") }

// CheckWrites returns an error while any kind of operation is stalled, because a write may have to read metadata.
func (monitor *Monitor) CheckWrites() error {
	return cmp.Or(monitor.writes.checkProgress("write"), monitor.syncs.checkProgress("fsync"), monitor.CheckReads())
}

// GetSyncLatency returns the recent median duration of an fsync, or 0 if there were too few.
func (monitor *Monitor) GetSyncLatency() time.Duration {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.syncs.getLatency()
}

// CountDiskReads returns the number of calls of ReadAt.
func (monitor *Monitor) CountDiskReads() uint64 {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.reads.endedCount
}

// WaitUnlessStalled waits for done, unless checkStall fails first.
func WaitUnlessStalled(done <-chan struct{}, checkStall func() error) error {
	ticker := time.NewTicker(PollInterval)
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

// IsInMemory reports whether a read has shown that the file system has no disk.
func (monitor *Monitor) IsInMemory() bool { return monitor.isInMemory.Load() }
