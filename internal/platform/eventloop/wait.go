package eventloop

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The values of Loop.state.
const (
	stateRunning  uint32 = iota
	stateSleeping        // between two polls
	stateParked          // until an event or a timer
)

const (
	futexWaitPrivate = 128
	futexWakePrivate = 129
)

// parker is the wait of a loop without work.
type parker interface {
	// park enters stateParked. It may return before deadline without a reason.
	park(deadline Instant)
	unpark()
	close()
}

func (loop *Loop) openParker() (err error) {
	if !loop.group.options.HasSockets {
		loop.parker = &channelParker{loop: loop, wakeUps: make(chan struct{}, 1), timer: time.NewTimer(never)}
		return nil
	}
	loop.poller, err = newPoller(loop)
	loop.parker = loop.poller
	return err
}

func (loop *Loop) wakeUp() {
	if loop.IsInTurn() {
		return
	}
	switch loop.state.Swap(stateRunning) {
	case stateParked:
		loop.parker.unpark()
	case stateSleeping:
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&loop.state)), futexWakePrivate, 1)
	}
}

// enterState reports whether the loop may wait. It checks the queue after it has set the state, so no Post is missed.
func (loop *Loop) enterState(state uint32) (mayWait bool) {
	loop.state.Store(state)
	hasPostedTasks, isClosed := loop.getQueueState()
	return !hasPostedTasks && !isClosed
}

// waitForTurn returns with the events of the next turn polled.
func (loop *Loop) waitForTurn() {
	if loop.poller == nil {
		loop.parker.park(loop.timers.getNextDueTime())
		loop.state.Store(stateRunning)
		loop.startTurn(never)
		return
	}
	interval := loop.getPollInterval()
	if interval == 0 && !loop.poller.hasWaited && loop.now-loop.yieldedAt >= yieldInterval {
		loop.yieldProcessor(loop.now)
	}
	switch {
	case interval > 0:
		pollAt := loop.polledAt + interval
		loop.poller.setGateOpen(false)
		loop.serveUntil(pollAt)
		loop.poller.pollEvents(pollAt)
	case loop.hasReadyClients():
		loop.poller.setGateOpen(false)
		loop.poller.pollEvents(loop.polledAt)
	default:
		loop.parker.park(loop.timers.getNextDueTime())
		loop.state.Store(stateRunning)
	}
}

// getPollInterval is 0 after a poll without events, so an idle node adds no latency, and during a large transfer, which
// would pay the interval for each slice.
func (loop *Loop) getPollInterval() time.Duration {
	getInterval := loop.group.options.GetPollInterval
	if getInterval == nil || !loop.poller.hasFoundEvents || loop.hasReadyClients() || loop.jobs.getOldest(JobBytes) != nil {
		return 0
	}
	return getInterval()
}

// serveUntil runs posted tasks, while input accumulates in the sockets, as a network card coalesces interrupts.
// Otherwise nearly every small request would wake a thread, and run on cold caches.
func (loop *Loop) serveUntil(pollAt Instant) {
	for hasRunTasks := true; hasRunTasks; {
		loop.yieldProcessor(pollAt)
		loop.sleepUntil(pollAt)
		if loop.now >= pollAt || loop.jobs.getOldest(JobBytes) != nil {
			return
		}
		startedAt := loop.now
		loop.readySince = startedAt
		hasRunTasks = loop.runPostedTasks()
		loop.finishTurn()
		loop.sampler.busyTime += loop.now - startedAt
	}
}

// sleepUntil also ends at a Post or a signal. The raw system call keeps the processor, so no other thread wakes up.
func (loop *Loop) sleepUntil(deadline Instant) {
	if loop.now < deadline && loop.enterState(stateSleeping) {
		timeout := unix.NsecToTimespec(int64(deadline - loop.now))
		_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&loop.state)), futexWaitPrivate,
			uintptr(stateSleeping), uintptr(unsafe.Pointer(&timeout)), 0, 0)
		loop.readClock()
	}
	loop.state.Store(stateRunning)
}

// yieldProcessor lets every other goroutine run, unless a processor is left for them.
func (loop *Loop) yieldProcessor(pollAt Instant) {
	if int(loop.group.activeCount.Load()) >= runtime.GOMAXPROCS(0) {
		loop.yieldDeadline.Store(int64(max(pollAt, loop.now+yieldInterval)))
		loop.poller.yielder.waitForRuntimePoll()
		runtime.Gosched()
		loop.yieldDeadline.Store(0)
		loop.readClock()
	}
	loop.yieldedAt = loop.now
}

type channelParker struct {
	loop    *Loop
	wakeUps chan struct{}
	timer   *time.Timer
}

func (parker *channelParker) park(deadline Instant) {
	if deadline <= parker.loop.now || !parker.loop.enterState(stateParked) {
		return
	}
	if deadline == never {
		<-parker.wakeUps
		return
	}
	parker.timer.Reset(deadline - parker.loop.now)
	select {
	case <-parker.wakeUps:
	case <-parker.timer.C:
	}
}

func (parker *channelParker) unpark() {
	select {
	case parker.wakeUps <- struct{}{}:
	default:
	}
}

func (parker *channelParker) close() { parker.timer.Stop() }

// startTurn takes the earliest time at which the loop could have handled the turn's events, or never if it was parked.
func (loop *Loop) startTurn(readySince Instant) {
	loop.readClock()
	loop.polledAt = loop.now
	loop.readySince = min(readySince, loop.now)
}
