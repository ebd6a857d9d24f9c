package eventloop

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock is a temporary net.Error, so crypto/tls keeps a partial record and accepts a later Read.
var ErrWouldBlock error = unix.EAGAIN

// SocketHandler is the owner of a Socket.
type SocketHandler interface {
	// HandleSocket runs on the socket's loop when it may have become readable or writable, and after its Close.
	HandleSocket(loop *Loop)
}

// SocketKind selects the events of a Socket, and their priority.
type SocketKind uint8

const (
	// SocketPeer is handled in the turn that polls it, also when it becomes writable.
	SocketPeer SocketKind = iota
	// SocketClient gets only the events of input, and waits behind the other clients.
	SocketClient
)

// Socket is a TCP connection that is in one poller at a time. It starts in the runtime's. Watch moves it to a loop's,
// where its input wakes no thread, and a blocking call that has to wait moves it back (blocking.go).
//
// It has one reader and one writer at a time, on any goroutine. The other methods are safe for concurrent use.
type Socket struct {
	// mutex is read-locked around each system call, so that none gets a descriptor that the kernel has reused.
	mutex      sync.RWMutex
	descriptor int                  // -1 after Close
	loop       atomic.Pointer[Loop] // runs handler; written under mutex
	isWatched  atomic.Bool          // descriptor is in the poller of loop; written under mutex
	queuedOn   atomic.Pointer[Loop] // whose queue of ready clients has the socket

	// The poller is edge-triggered. A direction is exhausted from a short transfer until the next event.
	input, output direction
	hasHangUp     atomic.Bool // The end of the stream may follow a short read without another event.

	// Set by Attach.
	kind    SocketKind
	serial  uint32
	group   *Group
	handler SocketHandler

	blocking                    blockingConn // owns descriptor unless it is nil; guarded by mutex
	readDeadline, writeDeadline time.Time    // of blocking calls; guarded by mutex
	localAddress, remoteAddress net.Addr
}

// direction counts events instead of keeping a flag, so that a job loses no event that arrives during its system call.
type direction struct {
	eventCount  atomic.Uint32
	exhaustedAt atomic.Uint32 // eventCount before the latest short transfer
}

func (direction *direction) isReady() bool {
	return direction.eventCount.Load() != direction.exhaustedAt.Load()
}

// NewSocket takes over connection.
func NewSocket(connection *net.TCPConn) *Socket {
	socket := &Socket{
		descriptor: -1, blocking: connection,
		localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr(),
	}
	// Both calls fail only if connection is closed, and then so is the socket.
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { socket.descriptor = int(descriptor) })
	}
	socket.recordEvents(unix.EPOLLIN | unix.EPOLLOUT)
	return socket
}

func (socket *Socket) recordEvents(events uint32) {
	const failures = unix.EPOLLERR | unix.EPOLLHUP
	if events&(unix.EPOLLRDHUP|failures) != 0 {
		socket.hasHangUp.Store(true)
	}
	if events&(unix.EPOLLIN|unix.EPOLLRDHUP|failures) != 0 {
		socket.input.eventCount.Add(1)
	}
	if events&(unix.EPOLLOUT|failures) != 0 {
		socket.output.eventCount.Add(1)
	}
}

// Attach is the first Watch. The group must have Options.HasSockets.
func (socket *Socket) Attach(group *Group, handler SocketHandler, kind SocketKind) {
	socket.group = group
	socket.handler = handler
	socket.kind = kind
	socket.serial = group.socketCounts[kind].Add(1)
	socket.Watch()
}

// Watch puts the socket into the poller of its share of the active loops. That costs nothing if it is there already.
// Otherwise HandleSocket runs soon, possibly on another loop, so the handler calls Watch last, with no job outstanding.
// A failure closes the socket.
func (socket *Socket) Watch() {
	target := socket.group.getActiveLoop(socket.serial)
	if socket.isWatched.Load() && socket.loop.Load() == target {
		return
	}
	if socket.moveToLoop(target) != nil {
		_ = socket.Close()
	}
	socket.NotifyHandler()
}

func (socket *Socket) moveToLoop(target *Loop) error {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.unwatchLocked()
	socket.loop.Store(target)
	if socket.descriptor < 0 {
		return net.ErrClosed
	}
	if socket.blocking != nil {
		// Only Close removes a descriptor from the runtime's poller. Without a free one, the socket stays in both.
		if duplicate, err := unix.FcntlInt(uintptr(socket.descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			_ = socket.blocking.Close()
			socket.blocking = nil
			socket.descriptor = duplicate
		}
	}
	err := target.poller.addSocket(socket)
	socket.isWatched.Store(err == nil)
	return err
}

func (socket *Socket) unwatchLocked() {
	if socket.isWatched.Swap(false) {
		socket.loop.Load().poller.removeSocket(socket)
	}
}

// GetLoop returns the loop that runs the handler at present, or nil before Attach.
func (socket *Socket) GetLoop() *Loop { return socket.loop.Load() }

// NotifyHandler makes HandleSocket run, if the socket is attached.
func (socket *Socket) NotifyHandler() {
	if loop := socket.loop.Load(); loop != nil {
		loop.Post((*socketEvent)(socket))
	}
}

type socketEvent Socket

// RunOnLoop ignores an event of a socket that has moved, because the new loop gets its own.
func (event *socketEvent) RunOnLoop(loop *Loop) {
	if event.loop.Load() == loop {
		event.handler.HandleSocket(loop)
	}
}

// IsReadable reports whether Receive would make a system call.
func (socket *Socket) IsReadable() bool { return socket.input.isReady() || socket.hasHangUp.Load() }

// HasHangUp reports whether a poll has seen the end of the input, or a failure.
func (socket *Socket) HasHangUp() bool { return socket.hasHangUp.Load() }

// IsWritable reports whether the send buffer may have room.
func (socket *Socket) IsWritable() bool { return socket.output.isReady() }

// Receive is a Read into a non-empty buffer that returns ErrWouldBlock instead of waiting. A short read proves that
// the socket is empty, so the next call needs no system call.
func (socket *Socket) Receive(buffer []byte) (int, error) {
	if !socket.IsReadable() {
		return 0, ErrWouldBlock
	}
	eventCount := socket.input.eventCount.Load()
	socket.mutex.RLock()
	byteCount, errno := receiveNonblocking(socket.descriptor, buffer)
	socket.mutex.RUnlock()
	if errno == unix.EAGAIN || byteCount > 0 && byteCount < len(buffer) { // After its end, the stream stays readable.
		socket.input.exhaustedAt.Store(eventCount)
	}
	switch {
	case errno == unix.EAGAIN:
		return 0, ErrWouldBlock
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case byteCount == 0:
		return 0, io.EOF
	}
	return byteCount, nil
}

// Send writes what the kernel takes at once. If that is not all, a SocketPeer gets an event when there is room.
func (socket *Socket) Send(data []byte) (int, error) {
	eventCount := socket.output.eventCount.Load()
	socket.mutex.RLock()
	byteCount, errno := sendNonblocking(socket.descriptor, data)
	socket.mutex.RUnlock()
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("write", errno)
	}
	if byteCount < len(data) {
		socket.output.exhaustedAt.Store(eventCount)
	}
	return max(byteCount, 0), nil
}

// Close ends every call, and makes HandleSocket run if the socket is attached.
func (socket *Socket) Close() error {
	socket.mutex.Lock()
	socket.unwatchLocked()
	descriptor, blocking := socket.descriptor, socket.blocking
	socket.descriptor = -1
	socket.recordEvents(unix.EPOLLHUP)
	socket.mutex.Unlock()
	if descriptor < 0 {
		return net.ErrClosed
	}
	defer socket.NotifyHandler()
	if blocking != nil {
		return blocking.Close()
	}
	return os.NewSyscallError("close", unix.Close(descriptor))
}
