package eventloop

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerCall = 256
	// maxBusyParkCount is the number of attempts to park in a row that find events, after which the gate closes.
	maxBusyParkCount = 4
)

// poller is the epoll instance of one loop, and its parker.
//
// The loop never blocks in epoll_wait, because the runtime's own wake-ups cost half as much. It parks on a gate: a
// second epoll instance that the runtime watches, and that contains the first. A busy loop closes the gate, because
// every event would otherwise wake a thread of the runtime.
type poller struct {
	loop       *Loop
	descriptor int
	events     [maxEventsPerCall]unix.EpollEvent
	peers      queue[*Socket]
	clients    queue[readyClient]
	batch      [MaxBatchLength]SocketHandler // the storage of prepareClients
	// These describe the latest poll.
	hasFoundEvents, hasWaited bool

	gate          runtimeFile
	isGateOpen    bool
	gateDeadline  Instant // negative if unpark may have replaced it
	busyParkCount int
	onGate        func(descriptor uintptr) (isDone bool) // checkGate, bound once
	isWaiting     bool                                   // onGate has returned false in this park

	yielder yielder

	mutex   sync.Mutex
	sockets []*Socket // by descriptor
}

type readyClient struct {
	socket     *Socket
	readySince Instant
}

// runtimeFile is a descriptor in the runtime's poller.
type runtimeFile struct {
	*os.File
	descriptor int
	raw        syscall.RawConn
}

func (file *runtimeFile) open(descriptor int, createErr error) error {
	if createErr != nil {
		return createErr
	}
	modeErr := unix.SetNonblock(descriptor, true)
	file.descriptor = descriptor
	file.File = os.NewFile(uintptr(descriptor), "eventloop")
	var err error
	file.raw, err = file.SyscallConn()
	return errors.Join(modeErr, err, file.SetReadDeadline(time.Time{})) // which fails unless the runtime polls the file
}

// interruptRead fails each read until the next SetReadDeadline.
func (file *runtimeFile) interruptRead() {
	_ = file.SetReadDeadline(time.Unix(1, 0)) // It fails only after Close.
}

func newPoller(loop *Loop) (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	created := &poller{loop: loop, descriptor: descriptor, gateDeadline: never}
	created.onGate = created.checkGate
	err = errors.Join(created.gate.open(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), created.yielder.open())
	if err == nil {
		err = unix.EpollCtl(created.gate.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{})
	}
	if err != nil {
		created.close()
		return nil, err
	}
	return created, nil
}

// close ignores errors, because the descriptors hold no data.
func (poller *poller) close() {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	_ = errors.Join(poller.gate.Close(), poller.yielder.event.Close(), unix.Close(poller.descriptor))
	poller.descriptor = -1
}

func (poller *poller) addSocket(socket *Socket) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket.descriptor)}
	if socket.kind == SocketPeer {
		event.Events |= unix.EPOLLOUT
	}
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if err := unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_ADD, socket.descriptor, &event); err != nil {
		return err
	}
	for len(poller.sockets) <= socket.descriptor {
		poller.sockets = append(poller.sockets, nil)
	}
	poller.sockets[socket.descriptor] = socket
	return nil
}

func (poller *poller) removeSocket(socket *Socket) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	_ = unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_DEL, socket.descriptor, nil) // It fails only after close.
	poller.sockets[socket.descriptor] = nil
}

// pollEvents starts a turn. It empties the kernel's list, so that no peer waits there behind a backlog of clients.
func (poller *poller) pollEvents(readySince Instant) {
	poller.loop.startTurn(readySince)
	poller.hasWaited = readySince == never
	poller.hasFoundEvents = false
	for eventCount := maxEventsPerCall; eventCount == maxEventsPerCall; {
		result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller.descriptor),
			uintptr(unsafe.Pointer(&poller.events)), maxEventsPerCall, 0, 0, 0)
		if errno != 0 && errno != unix.EINTR {
			panic(fmt.Sprintf("poll events: descriptor=%d: %v", poller.descriptor, errno))
		}
		eventCount = max(int(result), 0)
		poller.queueEvents(poller.events[:eventCount])
	}
}

// queueEvents can give the event of a closed socket to the next one with its descriptor, which costs one system call.
func (poller *poller) queueEvents(events []unix.EpollEvent) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	// These loads overlap their cache misses, whereas each atomic addition below would wait for its own.
	for _, event := range events {
		if socket := poller.sockets[event.Fd]; socket != nil {
			socket.input.eventCount.Load()
			socket.hasHangUp.Load()
		}
	}
	for _, event := range events {
		socket := poller.sockets[event.Fd]
		if socket == nil {
			continue
		}
		poller.hasFoundEvents = true
		socket.recordEvents(event.Events)
		if socket.kind == SocketPeer {
			poller.peers.pushLast(socket)
		} else if socket.queuedOn.Swap(poller.loop) != poller.loop {
			poller.clients.pushLast(readyClient{socket, poller.loop.readySince})
		}
	}
}

func (poller *poller) setGateOpen(isOpen bool) {
	if poller.isGateOpen == isOpen {
		return
	}
	poller.isGateOpen = isOpen
	var event unix.EpollEvent
	if isOpen {
		event.Events = unix.EPOLLIN
	}
	if err := unix.EpollCtl(poller.gate.descriptor, unix.EPOLL_CTL_MOD, poller.descriptor, &event); err != nil {
		panic(fmt.Sprintf("set gate: isOpen=%t: %v", isOpen, err))
	}
}

// park also polls.
func (poller *poller) park(deadline Instant) {
	loop := poller.loop
	if poller.gateDeadline != deadline {
		poller.gateDeadline = deadline
		_ = poller.gate.SetReadDeadline(loop.group.origin.Add(deadline)) // The gate outlives the loop.
	}
	poller.isWaiting = false
	if loop.enterState(stateParked) {
		if poller.gate.raw.Read(poller.onGate) == nil {
			return
		}
		poller.gateDeadline = -1
	}
	if poller.isWaiting {
		poller.pollEvents(never)
	} else {
		poller.pollEvents(loop.polledAt)
	}
}

// checkGate polls inside RawConn.Read, which discards the gate's earlier events, and with the gate open.
func (poller *poller) checkGate(uintptr) (hasEvents bool) {
	loop := poller.loop
	if poller.isWaiting {
		poller.pollEvents(never)
		loop.yieldedAt = loop.now
		return poller.hasFoundEvents
	}
	poller.pollEvents(loop.polledAt)
	if !poller.hasFoundEvents && !poller.isGateOpen {
		poller.setGateOpen(true)
		poller.pollEvents(loop.polledAt)
	}
	if poller.hasFoundEvents {
		poller.busyParkCount++
		if poller.busyParkCount >= maxBusyParkCount {
			poller.setGateOpen(false)
		}
		return true
	}
	poller.busyParkCount = 0
	poller.isWaiting = true
	loop.recordIdle()
	return false
}

func (poller *poller) unpark() { poller.gate.interruptRead() }

// hasPendingEvents takes no event, and is safe for concurrent use.
func (poller *poller) hasPendingEvents() bool {
	request := unix.PollFd{Fd: int32(poller.descriptor), Events: unix.POLLIN}
	var timeout unix.Timespec
	readyCount, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1,
		uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return readyCount == 1
}
