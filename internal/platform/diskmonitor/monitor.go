// Package diskmonitor times the file operations on one disk, to tell whether it is stalled or slow.
// It only observes: no operation fails or is delayed because of it.
//
// Pebble's vfs.WithDiskHealthChecks does not serve here, because it ignores reads and does not report the end of a stall.
package diskmonitor

import (
	"cmp"
	"container/list"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// StallTimeout is the age from which an operation in progress makes its disk stalled.
	StallTimeout = 3 * time.Second
	// PollInterval is how often an operation that waits for another one checks for a stall.
	PollInterval = StallTimeout / 8
	// MaxPendingCount is the number of reads, or of writes, in progress from which a disk counts as stalled.
	// Each occupies a thread, and Go ends a process that has 10,000.
	MaxPendingCount = 512

	// A latency is the median of the last sampleCount operations, of which minSampleCount ended within maxSampleAge.
	sampleCount    = 9
	minSampleCount = 3
	maxSampleAge   = 30 * time.Second
)

// Monitor is safe for concurrent use. The zero value is ready.
type Monitor struct {
	reads, writes, syncs operationClass
}

type operationClass struct {
	mutex      sync.Mutex
	pending    list.List // the start time of each operation in progress, oldest first
	samples    [sampleCount]sample
	endedCount uint64
}

type sample struct {
	endedAt  time.Time
	duration time.Duration
}

func (class *operationClass) begin() *list.Element {
	class.mutex.Lock()
	defer class.mutex.Unlock()
	return class.pending.PushBack(time.Now())
}

func (class *operationClass) end(operation *list.Element, isSampled bool) {
	class.mutex.Lock()
	defer class.mutex.Unlock()
	if startedAt, now := class.pending.Remove(operation).(time.Time), time.Now(); isSampled {
		class.samples[class.endedCount%sampleCount] = sample{now, now.Sub(startedAt)}
		class.endedCount++
	}
}

func (class *operationClass) checkProgress(name string) error {
	class.mutex.Lock()
	defer class.mutex.Unlock()
	if class.pending.Len() == 0 {
		return nil
	}
	if age := time.Since(class.pending.Front().Value.(time.Time)); age >= StallTimeout || class.pending.Len() >= MaxPendingCount {
		return fmt.Errorf("operation=%s pendingCount=%d oldestAge=%v", name, class.pending.Len(), age.Round(time.Millisecond))
	}
	return nil
}

func (class *operationClass) getLatency() time.Duration {
	class.mutex.Lock()
	defer class.mutex.Unlock()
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

// GetLatencies returns the recent median durations of a read and of an fsync. Each is 0 if there were too few.
func (monitor *Monitor) GetLatencies() (readLatency, syncLatency time.Duration) {
	return monitor.reads.getLatency(), monitor.syncs.getLatency()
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
