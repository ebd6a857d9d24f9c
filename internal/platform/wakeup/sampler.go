package wakeup

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// threadSampler holds the latest counters by thread ID. The kernel counts per thread, and the
// runtime moves its processor to another thread whenever a system call blocks.
type threadSampler map[int]cpuTimes

// measureGrowth returns what the calling thread's counters have gained since its previous sample.
func (sampler threadSampler) measureGrowth() (cpuTimes, error) {
	threadID := unix.Gettid()
	thread, err := procfs.NewProc(threadID)
	if err != nil {
		return cpuTimes{}, fmt.Errorf("find thread: threadID=%d: %w", threadID, err)
	}
	statistics, err := thread.Schedstat()
	if err != nil {
		return cpuTimes{}, fmt.Errorf("read scheduler statistics: threadID=%d: %w", threadID, err)
	}
	previous := sampler[threadID]
	current := cpuTimes{running: time.Duration(statistics.RunningNanoseconds), waiting: time.Duration(statistics.WaitingNanoseconds)}
	sampler[threadID] = current
	return cpuTimes{running: current.running - previous.running, waiting: current.waiting - previous.waiting}, nil
}
