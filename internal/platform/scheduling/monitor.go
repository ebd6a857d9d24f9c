// Package scheduling measures how long this process waits for a core. That delay paces large transfers and
// background work. The use of the cores decides how often the event loops poll (policy.go), and whether
// large views may be refused (saturation.go).
package scheduling

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const sampleInterval = 500 * time.Millisecond

// usage is what all threads of the process have done in some period.
type usage struct {
	running, waiting time.Duration // On a core, and in the kernel's run queue.
	cores            coreTimes
	quotas           map[string]quotaPeriods
}

// subtract never returns a negative time, although the counters of a thread vanish with it.
func (current usage) subtract(previous usage) usage {
	return usage{
		running: max(current.running-previous.running, 0), waiting: max(current.waiting-previous.waiting, 0),
		cores: coreTimes{
			busySeconds: max(current.cores.busySeconds-previous.cores.busySeconds, 0),
			idleSeconds: max(current.cores.idleSeconds-previous.cores.idleSeconds, 0),
		},
		quotas: subtractQuotaPeriods(current.quotas, previous.quotas),
	}
}

// Monitor holds the scheduling delay of the process. The zero value is ready, and is safe for concurrent use.
type Monitor struct {
	probe        delayProbe
	isSampling   atomic.Bool
	isSaturated  atomic.Bool
	pollInterval atomic.Int64
	requestCount atomic.Int64 // Since the latest sample.
}

// GetDelay returns the recent mean time for which runnable work has waited for a core. It is 0
// while no client makes requests, because nobody is harmed by the wait then.
func (monitor *Monitor) GetDelay() time.Duration {
	if !monitor.isSampling.Load() {
		return 0
	}
	delay := monitor.probe.pollDelay()
	// A loop may keep the only processor between its polls, and a probe then waits for two of them.
	return max(delay-2*monitor.GetPollInterval(), delay/4)
}

// IsSaturated reports whether the latest sample has found no CPU time that the process could still have used. Bursts of
// other processes cause a delay long before that.
func (monitor *Monitor) IsSaturated() bool { return monitor.isSaturated.Load() }

// GetPollInterval implements eventloop.Options.GetPollInterval.
func (monitor *Monitor) GetPollInterval() time.Duration {
	return time.Duration(monitor.pollInterval.Load())
}

// CountRequest counts one request of a client.
func (monitor *Monitor) CountRequest() { monitor.requestCount.Add(1) }

// Run measures until ctx ends. It passes each error, such as a shortage of descriptors, to onError, and starts again.
func (monitor *Monitor) Run(ctx context.Context, onError func(error)) {
	var policy pollPolicy
	cgroupDirectories, err := listCPUCgroups(procfs.DefaultMountPoint) // Once, as the runtime does for GOMAXPROCS.
	if err != nil {
		onError(err)
	}
	for wait.SleepUntilTick(ctx, time.Second) {
		if monitor.requestCount.Load() == 0 {
			continue
		}
		if err := monitor.sampleUntilIdle(ctx, &policy, cgroupDirectories); err != nil {
			onError(err)
		}
	}
}

// sampleUntilIdle returns after an interval without a request, because a sample would be a large part of an idle node's work.
func (monitor *Monitor) sampleUntilIdle(ctx context.Context, policy *pollPolicy, cgroupDirectories []string) error {
	defer monitor.pollInterval.Store(0)
	monitor.isSampling.Store(true)
	defer monitor.isSampling.Store(false)
	defer monitor.isSaturated.Store(false)
	previous, err := readUsage(cgroupDirectories)
	monitor.requestCount.Store(0)
	for err == nil {
		startedAt := time.Now()
		if !wait.Sleep(ctx, sampleInterval) || monitor.requestCount.Load() == 0 {
			break
		}
		var current usage
		current, err = readUsage(cgroupDirectories)
		growth, requestCount := current.subtract(previous), monitor.requestCount.Swap(0)
		monitor.pollInterval.Store(int64(policy.computeInterval(growth, requestCount, time.Since(startedAt))))
		monitor.isSaturated.Store(isSaturated(growth, time.Since(startedAt)))
		previous = current
	}
	policy.endLoad()
	return err
}

func readUsage(cgroupDirectories []string) (total usage, err error) {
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
	}
	if total.cores, err = readCoreTimes(); err != nil {
		return usage{}, err
	}
	total.quotas, err = readQuotaPeriods(cgroupDirectories)
	return total, err
}
