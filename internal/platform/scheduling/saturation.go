package scheduling

import (
	"fmt"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minSaturatedShare is the use of the cores from which further work only lengthens their queues.
const minSaturatedShare = 0.9

// coreTimes is what the cores on which this process may run have done, for all processes.
type coreTimes struct{ busySeconds, idleSeconds float64 }

func readCoreTimes() (coreTimes, error) {
	var allowedCores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowedCores); err != nil {
		return coreTimes{}, fmt.Errorf("read CPU affinity: %w", err)
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return coreTimes{}, fmt.Errorf("open procfs: %w", err)
	}
	statistics, err := filesystem.Stat()
	if err != nil {
		return coreTimes{}, fmt.Errorf("read CPU times: %w", err)
	}
	return sumCoreTimes(statistics.CPU, &allowedCores), nil
}

// sumCoreTimes counts the time that a hypervisor has withheld as busy.
func sumCoreTimes(cores map[int64]procfs.CPUStat, allowedCores *unix.CPUSet) (total coreTimes) {
	for index, core := range cores {
		if allowedCores.IsSet(int(index)) {
			total.busySeconds += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
			total.idleSeconds += core.Idle + core.Iowait
		}
	}
	return total
}

// isSaturated reports whether the process could not have done more in elapsed: its cores had no idle time, it used
// all of GOMAXPROCS, or a CPU quota stopped it. The runtime rounds a quota up to a GOMAXPROCS of at least 2.
func isSaturated(growth usage, elapsed time.Duration) bool {
	return growth.cores.busySeconds >= minSaturatedShare*(growth.cores.busySeconds+growth.cores.idleSeconds) ||
		growth.running.Seconds() >= minSaturatedShare*elapsed.Seconds()*float64(runtime.GOMAXPROCS(0)) ||
		isQuotaExhausted(growth.quotas)
}
