package scheduling

import (
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestSaturationNeedsBusyCoresOrEveryProcessor(t *testing.T) {
	var allowedCores unix.CPUSet
	allowedCores.Set(1)
	allowedCores.Set(2)
	idle, busy := procfs.CPUStat{Idle: 1}, procfs.CPUStat{User: 0.5, System: 0.5}
	for name, testCase := range map[string]struct {
		cores            map[int64]procfs.CPUStat
		running          time.Duration
		expectsSaturated bool
	}{
		"only other cores are idle": {map[int64]procfs.CPUStat{0: idle, 1: busy, 2: busy}, 0, true},
		"only other cores are busy": {map[int64]procfs.CPUStat{0: busy, 1: idle, 2: idle}, 0, false},
		"85% busy":                  {map[int64]procfs.CPUStat{1: busy, 2: {User: 0.7, Idle: 0.3}}, 0, false},
		"waiting for disks":         {map[int64]procfs.CPUStat{1: busy, 2: {Iowait: 1}}, 0, false},
		"withheld by a hypervisor":  {map[int64]procfs.CPUStat{1: busy, 2: {Steal: 0.9, Idle: 0.1}}, 0, true},
		"every processor in use":    {map[int64]procfs.CPUStat{1: idle, 2: idle}, time.Duration(runtime.GOMAXPROCS(0)) * time.Second, true},
	} {
		growth := usage{running: testCase.running, cores: sumCoreTimes(testCase.cores, &allowedCores)}
		if actual := isSaturated(growth, time.Second); actual != testCase.expectsSaturated {
			t.Errorf("%s: isSaturated=%t", name, actual)
		}
	}
}

func TestUsageIncludesTheAllowedCores(t *testing.T) {
	total, err := readUsage(nil)
	testsupport.RequireSuccess(t, err)
	if total.cores.busySeconds == 0 {
		t.Errorf("cores=%+v, expected the time for which they have run", total.cores)
	}
}
