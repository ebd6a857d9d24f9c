package devcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/config"
)

const (
	killTimeout = time.Minute
	// How long a command waits for the parent of an ended process to reap it.
	reapTimeout = 200 * time.Millisecond
	timerSlack  = time.Millisecond
)

func (c *Cluster) isRunning(p *process) bool { return isRunning(c.layout.getPIDPath(p)) }

func (c *Cluster) selectStopped(processes []*process) []*process {
	return selectProcesses(processes, func(p *process) bool { return !c.isRunning(p) })
}

// startProcesses starts those of processes that are stopped, without waiting for them to serve.
func (c *Cluster) startProcesses(ctx context.Context, m *manifest, processes []*process) error {
	stopped := c.selectStopped(processes)
	c.clearUsedFormatFlags(stopped)
	if err := m.checkListenAddresses(ctx, stopped); err != nil {
		return err
	}
	return forEachProcess(ctx, stopped, runtime.GOMAXPROCS(0), func(_ context.Context, p *process) error {
		if err := c.startProcess(m, p); err != nil {
			return fmt.Errorf("start %s: %w", p.Name, err)
		}
		return nil
	})
}

func (c *Cluster) startProcess(m *manifest, p *process) error {
	if p.FormatFlag != "" {
		for _, directory := range c.layout.getDataDirectories(p) {
			if err := os.MkdirAll(directory, 0o700); err != nil {
				return err
			}
		}
	}
	if p.Kind == kindGateway {
		executable, err := findS3Executable(m.Executable)
		if err != nil {
			return err
		}
		command := exec.Command(executable, "serve", "--config", c.layout.getConfigPath(p))
		return startDetached(command, c.layout.getPIDPath(p), c.layout.getLogPath(p))
	}
	command := exec.Command(m.Executable, c.buildArguments(m, p)...)
	command.Dir = string(c.layout)
	// Up has stored the settings of its environment; those of a later command must not apply to some nodes only.
	command.Env = slices.DeleteFunc(os.Environ(), config.IsSettingVariable)
	// Each Go runtime would otherwise size itself for the whole machine, and spend its time spinning.
	if p.Kind != kindSimulator && os.Getenv("GOMAXPROCS") == "" {
		command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(max(1, runtime.NumCPU()/len(m.Processes))))
	}
	// Shrinking stacks at each collection and growing them again takes 2% of the CPU of nodes that share cores.
	if os.Getenv("GODEBUG") == "" {
		command.Env = append(command.Env, "GODEBUG=gcshrinkstackoff=1")
	}
	if p.Kind == kindNode {
		variable, err := c.createDiskFaultFile(p)
		if err != nil {
			return err
		}
		command.Env = append(command.Env, variable)
	}
	start := func() error { return startDetached(command, c.layout.getPIDPath(p), c.layout.getLogPath(p)) }
	if p.Kind == kindSimulator {
		return start()
	}
	return runWithTimerSlack(start)
}

// runWithTimerSlack lets the timers of the processes that start starts be late by timerSlack. A Go
// runtime's monitor thread otherwise wakes every 70 µs after each fsync, which takes a tenth of the
// CPU of nodes that share cores. The slack is inherited from the forking thread.
func runWithTimerSlack(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil {
		return fmt.Errorf("set timer slack: %w", err)
	}
	return errors.Join(start(), unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0))
}

func (c *Cluster) buildArguments(m *manifest, p *process) []string {
	if p.Kind == kindSimulator {
		return []string{"dev", "network", c.layout.getNetworkPath(p)}
	}
	arguments := []string{string(p.Kind), "--config", c.layout.getConfigPath(p)}
	for _, key := range slices.Sorted(maps.Keys(m.Settings)) {
		arguments = append(arguments, "--set", fmt.Sprintf("%s=%s", key, m.Settings[key]))
	}
	if p.FormatFlag != "" {
		arguments = append(arguments, p.FormatFlag)
	}
	return arguments
}

// signalProcesses looks up all PIDs first, so that the signals arrive together.
// It returns the PIDs of the processes that were running.
func (c *Cluster) signalProcesses(processes []*process, signal syscall.Signal) ([]int, error) {
	var pids []int
	var failures []error
	for _, p := range processes {
		pid, err := readPID(c.layout.getPIDPath(p))
		failures = append(failures, err)
		if pid != 0 {
			pids = append(pids, pid)
		}
	}
	for _, pid := range pids {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			failures = append(failures, fmt.Errorf("send signal: signal=%q pid=%d: %w", signal, pid, err))
		}
	}
	return pids, errors.Join(failures...)
}

// killProcesses returns once processes have ended.
func (c *Cluster) killProcesses(ctx context.Context, processes []*process) error {
	pids, err := c.signalProcesses(processes, syscall.SIGKILL)
	if err != nil {
		return err
	}
	if err := c.waitUntilStopped(ctx, processes, killTimeout); err != nil {
		return err
	}
	// A zombie holds no resources, so a parent that never reaps is not an error.
	_ = retryUntilSuccess(ctx, reapTimeout, func(context.Context) error {
		if pids = slices.DeleteFunc(pids, func(pid int) bool { return syscall.Kill(pid, 0) != nil }); len(pids) > 0 {
			return fmt.Errorf("pid=%d has not been reaped", pids[0])
		}
		return nil
	})
	return nil
}

func (c *Cluster) waitUntilStopped(ctx context.Context, processes []*process, timeout time.Duration) error {
	return retryUntilSuccess(ctx, timeout, func(context.Context) error {
		if processes = selectProcesses(processes, c.isRunning); len(processes) > 0 {
			return fmt.Errorf("%s is still running", processes[0].Name)
		}
		return nil
	})
}
