package wakeup

import "time"

const (
	// maxInterval is the most that coalescing adds to one hop. A rebuild has seven.
	maxInterval = 5 * time.Millisecond
	// The interval rises within two seconds of contention, and falls to zero within three without any.
	intervalIncrease = 2 * time.Millisecond
	intervalDecrease = intervalIncrease / 2
	// There is contention if the process has waited for a core for more than 1/contentionDivisor of its run time.
	contentionDivisor = 2
)

// cpuTimes are the kernel's counters of one thread.
type cpuTimes struct {
	running time.Duration // on a core
	waiting time.Duration // runnable, but on no core
}

// computeInterval returns the next interval between turns, from the counters' growth under the
// previous one. Coalescing ends as soon as cores are free, so it does not throttle a closed loop.
func computeInterval(interval time.Duration, growth cpuTimes) time.Duration {
	if growth.waiting > growth.running/contentionDivisor {
		return min(interval+intervalIncrease, maxInterval)
	}
	return max(interval-intervalDecrease, 0)
}
