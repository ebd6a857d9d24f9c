package scheduling

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Processes that compete for cores evict each other's cache lines, so the first request after a wake-up
// costs several times as much as the next. Such a process therefore polls, as a network card coalesces
// interrupts: one thread handles everything that is ready, and then sleeps while input accumulates in
// the sockets. Messages to one peer then share a write too. journal/one-data-path.md has the measurements.
//
// It is off by default (CoalesceVariable): it adds up to maxPollInterval to each hop, it ends the runtime's tracking of a
// container's CPU limit, and a node with its own machine has no competitor. Turn it on for many nodes per machine.
//
// Invariant: a process that has few requests, finds a free core, or needs more than half of one, is never delayed.
const (
	// maxPollInterval is the most that coalescing adds to one hop.
	maxPollInterval = 5 * time.Millisecond
	// The interval reaches its maximum after three samples with contention, and zero after five without.
	intervalIncrease = 2 * intervalDecrease
	intervalDecrease = maxPollInterval / 5
	// maxCoreShare leaves one thread room for twice the load.
	maxCoreShare = 0.5
)

// computePollInterval returns the next interval between polls, or 0, from the usage of the elapsed time.
// It falls as soon as cores are free, so it does not throttle a closed loop.
func computePollInterval(interval time.Duration, growth usage, requestCount int64, elapsed time.Duration) time.Duration {
	hasRequestPerPoll := requestCount >= int64(elapsed/maxPollInterval)
	if hasRequestPerPoll && growth.running.Seconds() <= maxCoreShare*elapsed.Seconds() && growth.waiting > growth.running/2 {
		return min(interval+intervalIncrease, maxPollInterval)
	}
	return max(interval-intervalDecrease, 0)
}

// coalescer makes the runtime poll the network at an interval.
type coalescer struct {
	event    *os.File
	rawEvent syscall.RawConn
	// processorCount is the GOMAXPROCS to restore, or 0 while it is unchanged.
	processorCount int
}

func newCoalescer() (*coalescer, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	created := &coalescer{event: os.NewFile(uintptr(descriptor), "eventfd")}
	created.rawEvent, err = created.event.SyscallConn()
	return created, err
}

func (coalescer *coalescer) close() {
	coalescer.restoreProcessors()
	_ = coalescer.event.Close() // It holds no data.
}

// run polls once per interval until deadline, and returns the interval. It returns at once, and 0, if
// interval is 0 or if the load has outgrown one thread.
func (coalescer *coalescer) run(interval time.Duration, deadline time.Time) (time.Duration, error) {
	if interval == 0 {
		coalescer.restoreProcessors()
		return 0, nil
	}
	if coalescer.processorCount == 0 {
		coalescer.processorCount = runtime.GOMAXPROCS(1)
	}
	if err := coalescer.pollUntil(interval, deadline); err != nil || time.Now().After(deadline) {
		return interval, err
	}
	coalescer.restoreProcessors()
	return 0, nil
}

func (coalescer *coalescer) restoreProcessors() {
	runtime.GOMAXPROCS(coalescer.processorCount) // 0 changes nothing.
	coalescer.processorCount = 0
}

// pollUntil ends before deadline only if the process has other processors, and has had no time to sleep
// for 4 maxPollIntervals.
//
// This goroutine signals the event and waits for it, so the scheduler's next poll makes it runnable
// together with every goroutine whose socket is ready. It lets those run, and then sleeps in a raw
// system call, which keeps the only processor.
func (coalescer *coalescer) pollUntil(interval time.Duration, deadline time.Time) error {
	increment := binary.NativeEndian.AppendUint64(nil, 1)
	var polledAt time.Time
	sleptAt := time.Now()
	var writeErr error
	err := coalescer.rawEvent.Read(func(descriptor uintptr) (isDone bool) {
		if !polledAt.IsZero() {
			runtime.Gosched()
			runtime.Gosched() // For the goroutines that have yielded too.
			if remaining := interval - time.Since(polledAt); remaining > 0 {
				sleepRaw(remaining)
				sleptAt = time.Now()
			}
		}
		if polledAt = time.Now(); polledAt.After(deadline) || coalescer.processorCount > 1 && polledAt.Sub(sleptAt) > 4*maxPollInterval {
			return true
		}
		// The poller is edge-triggered and the counter has 64 bits, so it is never read.
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment[0])), uintptr(len(increment)))
		if errno != 0 {
			writeErr = fmt.Errorf("signal eventfd: %w", errno)
		}
		return writeErr != nil
	})
	return errors.Join(err, writeErr)
}

// sleepRaw blocks the thread without telling the scheduler. A signal only shortens the sleep.
func sleepRaw(duration time.Duration) {
	timeout := unix.NsecToTimespec(duration.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}
