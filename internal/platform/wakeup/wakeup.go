// Package wakeup coalesces the wake-ups of a single-threaded process that competes for cores, as a
// network card coalesces interrupts.
//
// Processes that share a core evict each other's cache lines, so the first request after a wake-up
// costs several times as much as the next. Under contention the process therefore works in turns: it
// handles everything that is ready, and then sleeps while input accumulates in its sockets.
// See journal/read-path.md.
//
// Invariant: a process with several threads, few reads or a free core is never delayed.
package wakeup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	sampleInterval = 500 * time.Millisecond
	// minReadRate is the reads per second below which a turn would rarely hold two requests.
	minReadRate = 200
)

// Coalesce runs until ctx ends. getReadRate returns the process's recent reads per second.
func Coalesce(ctx context.Context, getReadRate func() int64) error {
	if runtime.GOMAXPROCS(0) > 1 {
		return nil
	}
	event, err := openEvent()
	if err != nil {
		return err
	}
	defer func() { _ = event.Close() }() // It holds no data.
	sampler := threadSampler{}
	for interval := time.Duration(0); ctx.Err() == nil; {
		if getReadRate() < minReadRate {
			interval = 0
			wait.Sleep(ctx, 2*sampleInterval)
			continue
		}
		growth, err := sampler.measureGrowth()
		if err != nil {
			return err
		}
		if interval = computeInterval(interval, growth); interval == 0 {
			wait.Sleep(ctx, sampleInterval)
		} else if err := runTurns(event, interval, time.Now().Add(sampleInterval)); err != nil {
			return fmt.Errorf("signal eventfd: %w", err)
		}
	}
	return nil
}

func openEvent() (*os.File, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	return os.NewFile(uintptr(descriptor), "eventfd"), nil
}

// runTurns starts a turn once per interval until deadline. A turn that takes longer is followed by the next at once.
//
// This goroutine signals event and waits for it, so the scheduler's next poll makes it runnable
// together with every goroutine whose socket is ready. It lets those run, and then sleeps in a raw
// system call, which keeps the only processor.
func runTurns(event *os.File, interval time.Duration, deadline time.Time) error {
	rawEvent, err := event.SyscallConn()
	if err != nil {
		return err
	}
	increment := binary.NativeEndian.AppendUint64(nil, 1)
	var turnStart time.Time
	var writeErr error
	err = rawEvent.Read(func(descriptor uintptr) bool {
		if !turnStart.IsZero() {
			runtime.Gosched()
			runtime.Gosched() // For the goroutines that have yielded too.
			sleepRaw(interval - time.Since(turnStart))
		}
		if turnStart = time.Now(); turnStart.After(deadline) {
			return true
		}
		// The poller is edge-triggered and the counter has 64 bits, so it is never read.
		if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment[0])), uintptr(len(increment))); errno != 0 {
			writeErr = errno
		}
		return writeErr != nil
	})
	return errors.Join(err, writeErr)
}

// sleepRaw blocks the thread without telling the scheduler. A signal only shortens the sleep.
func sleepRaw(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(duration.Nanoseconds())
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}
