package affinity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// GetCores returns the cores on which a process's main thread may run.
func GetCores(processID int) ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(processID, &set); err != nil {
		return nil, fmt.Errorf("get affinity: pid=%d: %w", processID, err)
	}
	var cores []int
	for core := range maxCoreCount {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// SetCores pins every thread of a process. A Go process adapts GOMAXPROCS within about a second.
func SetCores(processID int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	// The second pass catches threads that unpinned threads created during the first.
	for range 2 {
		threads, err := procfs.AllThreads(processID)
		if err != nil {
			return fmt.Errorf("list threads: pid=%d: %w", processID, err)
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set affinity: pid=%d cores=%s: %w", processID, FormatCores(cores), err)
			}
		}
	}
	// The kernel ignores absent cores, which would make a figure per core too low.
	actualCores, err := GetCores(processID)
	if err == nil && !slices.Equal(actualCores, cores) {
		err = fmt.Errorf("set affinity: pid=%d cores=%s: only cores=%s are available", processID, FormatCores(cores), FormatCores(actualCores))
	}
	return err
}
