package scheduling

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	probeInterval = 10 * time.Millisecond
	// One probe is 1/probeWeightDivisor of the mean, and at most maxProbeDelay, so a pause counts for few probes.
	probeWeightDivisor = 4
	maxProbeDelay      = 40 * time.Millisecond
)

// delayProbe measures what a request waits for: a thread's wake-up, and then the runnable goroutines.
type delayProbe struct {
	isOutstanding atomic.Bool
	meanDelay     atomic.Int64
}

// pollDelay returns the mean of the latest probes, and starts another. A process that does not ask has no wake-ups.
func (probe *delayProbe) pollDelay() time.Duration {
	if !probe.isOutstanding.Load() && !probe.isOutstanding.Swap(true) {
		dueAt := time.Now().Add(probeInterval)
		time.AfterFunc(probeInterval, func() {
			runtime.Gosched() // The goroutine of a timer starts before all others.
			delay := min(time.Since(dueAt), maxProbeDelay)
			probe.meanDelay.Add((int64(delay) - probe.meanDelay.Load()) / probeWeightDivisor)
			probe.isOutstanding.Store(false)
		})
	}
	return time.Duration(probe.meanDelay.Load())
}
