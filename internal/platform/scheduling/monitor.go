// Package scheduling measures how long this process waits for a core. That delay is a node's only
// estimate of its own overload: it paces background work. The same samples decide how often the event loops
// poll (policy.go).
package scheduling

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const sampleInterval = 500 * time.Millisecond

// usage is what all threads and goroutines of the process have done in some period.
type usage struct {
	running, waiting time.Duration // On a core, and in the kernel's run queue.
	threadRunCount   uint64
	// goroutineWaiting is the time that a sample of goroutineRunCount runs spent in the runtime's run queue.
	goroutineWaiting  time.Duration
	goroutineRunCount uint64
}

// subtract never returns a negative time, although the counters of a thread vanish with it.
func (current usage) subtract(previous usage) usage {
	return usage{
		running: max(current.running-previous.running, 0), waiting: max(current.waiting-previous.waiting, 0),
		threadRunCount:    current.threadRunCount - min(previous.threadRunCount, current.threadRunCount),
		goroutineWaiting:  current.goroutineWaiting - previous.goroutineWaiting,
		goroutineRunCount: current.goroutineRunCount - previous.goroutineRunCount,
	}
}

// getDelay returns the mean time from becoming runnable to running.
func (current usage) getDelay() time.Duration {
	return current.waiting/time.Duration(max(current.threadRunCount, 1)) +
		current.goroutineWaiting/time.Duration(max(current.goroutineRunCount, 1))
}

// Monitor holds the scheduling delay of the process. The zero value is ready, and is safe for concurrent use.
type Monitor struct {
	delay        atomic.Int64
	pollInterval atomic.Int64
	requestCount atomic.Int64 // Since the latest sample.
}

// GetDelay returns the recent mean time for which runnable work has waited for a core. It is 0
// while no client makes requests, because nobody is harmed by the wait then.
func (monitor *Monitor) GetDelay() time.Duration { return time.Duration(monitor.delay.Load()) }

// GetPollInterval implements eventloop.Options.GetPollInterval.
func (monitor *Monitor) GetPollInterval() time.Duration {
	return time.Duration(monitor.pollInterval.Load())
}

// CountRequest counts one request of a client.
func (monitor *Monitor) CountRequest() { monitor.requestCount.Add(1) }

// Run measures until ctx ends. It passes each error, such as a shortage of descriptors, to onError, and starts again.
func (monitor *Monitor) Run(ctx context.Context, onError func(error)) {
	var policy pollPolicy
	for wait.SleepUntilTick(ctx, time.Second) {
		if monitor.requestCount.Load() == 0 {
			continue
		}
		if err := monitor.sampleUntilIdle(ctx, &policy); err != nil {
			onError(err)
		}
	}
}

// sampleUntilIdle returns after an interval without a request, because a sample would be a large part of an idle node's work.
func (monitor *Monitor) sampleUntilIdle(ctx context.Context, policy *pollPolicy) error {
	defer monitor.pollInterval.Store(0)
	defer monitor.delay.Store(0)
	previous, err := readUsage()
	monitor.requestCount.Store(0)
	for err == nil {
		startedAt := time.Now()
		if !wait.Sleep(ctx, sampleInterval) || monitor.requestCount.Load() == 0 {
			break
		}
		var current usage
		current, err = readUsage()
		growth, requestCount := current.subtract(previous), monitor.requestCount.Swap(0)
		monitor.delay.Store(int64(monitor.GetDelay()+growth.getDelay()) / 2)
		monitor.pollInterval.Store(int64(policy.computeInterval(growth, requestCount, time.Since(startedAt))))
		previous = current
	}
	policy.endLoad()
	return err
}

func readUsage() (total usage, err error) {
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return usage{}, fmt.Errorf("list threads: %w", err)
	}
	for _, thread := range threads {
		statistics, err := thread.Schedstat()
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) { // A thread that has just exited counts for nothing.
			return usage{}, fmt.Errorf("read schedstat: %w", err)
		}
		total.running += time.Duration(statistics.RunningNanoseconds)
		total.waiting += time.Duration(statistics.WaitingNanoseconds)
		total.threadRunCount += statistics.RunTimeslices
	}
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	for index, count := range histogram.Counts {
		total.goroutineWaiting += time.Duration(count) * time.Duration(max(histogram.Buckets[index], 0)*float64(time.Second))
		total.goroutineRunCount += count
	}
	return total, nil
}
