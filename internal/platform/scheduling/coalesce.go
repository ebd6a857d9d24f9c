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

// maxBusyTime is the time without a sleep after which one thread is too few: the load has risen, or a disk blocks it.
const maxBusyTime = 20 * time.Millisecond

// coalescer makes the runtime poll the network at an interval, as a network card coalesces interrupts: one thread handles
// everything that is ready, and then sleeps while input accumulates in the sockets. Otherwise nearly every small request
// wakes a thread, and runs on cold caches.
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
	if coalescer.processorCount != 0 && !hasFixedProcessorCount() {
		runtime.SetDefaultGOMAXPROCS() // The runtime follows a container's CPU limit again.
	} else {
		runtime.GOMAXPROCS(coalescer.processorCount) // 0 changes nothing.
	}
	coalescer.processorCount = 0
}

func hasFixedProcessorCount() bool { return os.Getenv("GOMAXPROCS") != "" }

// pollUntil ends before deadline only if the process has other processors, and has had no time to sleep
// for maxBusyTime.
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
		if polledAt = time.Now(); polledAt.After(deadline) || coalescer.processorCount > 1 && polledAt.Sub(sleptAt) > maxBusyTime {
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
