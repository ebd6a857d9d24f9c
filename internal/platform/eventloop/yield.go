package eventloop

import (
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// yieldInterval is the longest that a busy loop or worker keeps the goroutines of the runtime's poller waiting.
const yieldInterval = time.Millisecond

// yielder lets a goroutine that never blocks give way to every goroutine whose socket is ready.
//
// The scheduler polls the network only when it has nothing to run, or every 10 ms. runtime.Gosched does not help,
// because its caller stays runnable. Waiting for an eventfd does.
type yielder struct {
	mutex      sync.Mutex
	event      runtimeFile
	onEvent    func(descriptor uintptr) (isDone bool) // signalEvent, bound once
	isSignaled bool
}

func (yielder *yielder) open() error {
	yielder.onEvent = yielder.signalEvent
	return yielder.event.open(unix.Eventfd(0, unix.EFD_CLOEXEC))
}

// waitForRuntimePoll returns after the scheduler has polled the network, or after interruptRead.
func (yielder *yielder) waitForRuntimePoll() {
	yielder.mutex.Lock()
	defer yielder.mutex.Unlock()
	yielder.isSignaled = false
	if yielder.event.raw.Read(yielder.onEvent) != nil {
		_ = yielder.event.SetReadDeadline(time.Time{}) // It fails only after Group.Close.
	}
}

// signalEvent never reads the event: the runtime's poller is edge-triggered, and the counter has 64 bits.
func (yielder *yielder) signalEvent(descriptor uintptr) (isDone bool) {
	if yielder.isSignaled {
		return true
	}
	yielder.isSignaled = true
	increment := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	return errno != 0
}

// YieldToLoops returns after the loops, and every other goroutine with a ready socket, have become runnable.
func (group *Group) YieldToLoops() {
	if yielder := group.byteJobs.yielder; yielder != nil {
		yielder.waitForRuntimePoll()
	}
}

// YieldToStarvedLoops is for a goroutine that runs for long without blocking. While such goroutines occupy every
// processor, the scheduler notices a loop's input only after 10 to 20 ms. The call yields only if a loop has input.
func (group *Group) YieldToStarvedLoops() {
	for _, loop := range group.loops[:group.activeCount.Load()] {
		poller := loop.poller
		awaited := &poller.gate
		if deadline := Instant(loop.yieldDeadline.Load()); deadline > 0 && group.ReadClock() >= deadline {
			awaited = &poller.yielder.event
		} else if loop.state.Load() != stateParked {
			continue
		}
		if poller.hasPendingEvents() {
			awaited.interruptRead()
			runtime.Gosched()
		}
	}
}
