package scheduling

import "time"

const (
	// maxPollInterval is the most that the wait between polls adds to one hop between processes that share cores.
	maxPollInterval = 5 * time.Millisecond
	// The interval reaches its maximum after three samples with contention, and zero after five without.
	intervalIncrease = 2 * intervalDecrease
	intervalDecrease = maxPollInterval / 5

	// dedicatedPollInterval is the most that the wait adds to one hop while cores are free.
	dedicatedPollInterval = 2 * time.Millisecond
	// minDedicatedRequestRate gives each poll two requests. No load of real-size videos reaches it within maxCoreShare.
	minDedicatedRequestRate = 1000
	// maxCoreShare is the load above which requests share polls without any wait.
	maxCoreShare = 0.75
	// Clients wait for each response if their rate falls below minRateShare of what it was without the wait.
	minRateShare = 0.8
	// maxBackoffCount is about a minute of samples.
	maxBackoffCount = 128
)

// pollPolicy decides the interval between the polls of the event loops. journal/wake-ups.md has the measurements.
type pollPolicy struct {
	sharedInterval time.Duration
	// priorRate is the requests per second before dedicatedPollInterval began to apply, or 0 while it does not.
	priorRate float64
	// The samples to skip when that interval next slows the clients, and those that remain to be skipped.
	backoffCount, skipCount int
}

// computeInterval returns the next interval, or 0, from the usage of the elapsed time.
func (state *pollPolicy) computeInterval(growth usage, requestCount int64, elapsed time.Duration) time.Duration {
	rate := float64(requestCount) / elapsed.Seconds()
	hasSpareTime := growth.running.Seconds() <= maxCoreShare*elapsed.Seconds()
	// This interval falls as soon as cores are free, so it does not throttle a closed loop.
	if hasSpareTime && rate*maxPollInterval.Seconds() >= 1 && growth.waiting > growth.running/2 {
		state.sharedInterval = min(state.sharedInterval+intervalIncrease, maxPollInterval)
	} else {
		state.sharedInterval = max(state.sharedInterval-intervalDecrease, 0)
	}
	return max(state.sharedInterval, state.computeDedicatedInterval(rate, hasSpareTime))
}

// computeDedicatedInterval waits while a node has many cheap requests, and backs off exponentially if that slows them.
func (state *pollPolicy) computeDedicatedInterval(rate float64, hasSpareTime bool) time.Duration {
	switch {
	case state.priorRate == 0:
		state.skipCount = max(state.skipCount-1, 0)
	case rate < minRateShare*state.priorRate:
		state.skipCount = max(state.backoffCount, 1)
		state.backoffCount = min(4*state.skipCount, maxBackoffCount)
	case minRateShare*rate > state.priorRate:
		state.skipCount = 1 // The added clients have no prior rate yet.
	default:
		state.backoffCount = 0
	}
	if state.skipCount > 0 || rate < minDedicatedRequestRate || !hasSpareTime {
		state.priorRate = 0
		return 0
	}
	if state.priorRate == 0 {
		state.priorRate = rate
	}
	return dedicatedPollInterval
}

// endLoad keeps only the backoff, because the next load may come from the same clients.
func (state *pollPolicy) endLoad() {
	state.sharedInterval = 0
	state.priorRate = 0
}
