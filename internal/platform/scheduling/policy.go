package scheduling

import (
	"os"
	"time"
)

// CoalesceVariable, if set, selects computeSharedInterval. A local cluster sets it, and so should any machine with many nodes.
const CoalesceVariable = "DEVCLUSTER_COALESCE_WAKE_UPS"

const (
	// maxPollInterval is the most that coalescing adds to one hop between processes that share cores.
	maxPollInterval = 5 * time.Millisecond
	// The interval reaches its maximum after three samples with contention, and zero after five without.
	intervalIncrease = 2 * intervalDecrease
	intervalDecrease = maxPollInterval / 5
	// maxCoreShare leaves one thread room for twice the load.
	maxCoreShare = 0.5

	// dedicatedPollInterval is the most that coalescing adds to one hop on a node's own machine.
	dedicatedPollInterval = 2 * time.Millisecond
	// minDedicatedRequestRate gives each poll two requests. No load of real-size videos reaches it within maxDedicatedCoreShare.
	minDedicatedRequestRate = 1000
	// maxDedicatedCoreShare becomes half of a core by coalescing.
	maxDedicatedCoreShare = 0.75
	// Clients wait for each response if their rate falls below minRateShare of what it was before coalescing.
	minRateShare = 0.8
	// busySkipCount is short, because a stall of the host also makes one thread seem too few.
	busySkipCount = 2
	// maxBackoffCount is about a minute of samples.
	maxBackoffCount = 128
)

// policy returns the next interval between polls, or 0, from the usage of the elapsed time. interval is the
// previous result, or 0 if one thread has been too few.
type policy func(interval time.Duration, growth usage, requestCount int64, elapsed time.Duration) time.Duration

func selectPolicy() policy {
	switch {
	case os.Getenv(CoalesceVariable) != "":
		return computeSharedInterval
	case hasFixedProcessorCount():
		return func(time.Duration, usage, int64, time.Duration) time.Duration { return 0 }
	}
	return new(dedicatedPolicy).computeInterval
}

// computeSharedInterval is the policy of a process that competes for cores. The interval falls as soon as cores are free, so
// it does not throttle a closed loop. journal/one-data-path.md has the measurements.
func computeSharedInterval(interval time.Duration, growth usage, requestCount int64, elapsed time.Duration) time.Duration {
	hasRequestPerPoll := requestCount >= int64(elapsed/maxPollInterval)
	if hasRequestPerPoll && growth.running.Seconds() <= maxCoreShare*elapsed.Seconds() && growth.waiting > growth.running/2 {
		return min(interval+intervalIncrease, maxPollInterval)
	}
	return max(interval-intervalDecrease, 0)
}

// dedicatedPolicy coalesces while a node with its own machine has many cheap requests. It pauses if one thread is too few, and
// backs off exponentially if it slows its clients. journal/wake-ups.md has the measurements.
type dedicatedPolicy struct {
	// priorRate is the requests per second before coalescing began, or 0 while there is none.
	priorRate float64
	// The samples to skip when it next slows its clients, and those that remain to be skipped.
	backoffCount, skipCount int
	// busyBackoffCount grows only while one thread is too few in every attempt, as with a disk that blocks it.
	busyBackoffCount int
}

func (state *dedicatedPolicy) computeInterval(interval time.Duration, growth usage, requestCount int64,
	elapsed time.Duration,
) time.Duration {
	rate := float64(requestCount) / elapsed.Seconds()
	if interval > 0 {
		state.busyBackoffCount = 0
	}
	switch {
	case state.priorRate == 0:
		state.skipCount = max(state.skipCount-1, 0)
	case interval == 0:
		state.skipCount = max(state.busyBackoffCount, busySkipCount)
		state.busyBackoffCount = min(4*state.skipCount, maxBackoffCount)
	case rate < minRateShare*state.priorRate:
		state.priorRate, state.skipCount = 0, max(state.backoffCount, 1)
		state.backoffCount = min(4*state.skipCount, maxBackoffCount)
	case minRateShare*rate > state.priorRate:
		state.skipCount = 1 // The added clients have no prior rate yet.
	default:
		state.backoffCount = 0
	}
	if state.skipCount > 0 || rate < minDedicatedRequestRate || growth.running.Seconds() > maxDedicatedCoreShare*elapsed.Seconds() {
		state.priorRate = 0
		return 0
	}
	if state.priorRate == 0 {
		state.priorRate = rate
	}
	return dedicatedPollInterval
}
