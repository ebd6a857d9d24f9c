package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// This file makes a Socket a net.Conn and a syscall.Conn for goroutines. A call that has to wait does so in the
// runtime's poller, so a large transfer pays neither a hand-off through a loop nor the wait between its polls.

var _ net.Conn = (*Socket)(nil)

// blockingConn is a descriptor in the runtime's poller.
type blockingConn interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
}

// moveToRuntime puts the socket into the runtime's poller until the next Watch.
func (socket *Socket) moveToRuntime() (blockingConn, error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.descriptor < 0 {
		return nil, net.ErrClosed
	}
	socket.unwatchLocked()
	if socket.blocking != nil {
		return socket.blocking, nil
	}
	file := os.NewFile(uintptr(socket.descriptor), "socket")
	socket.blocking = file
	return file, errors.Join(file.SetReadDeadline(socket.readDeadline), file.SetWriteDeadline(socket.writeDeadline))
}

// Read implements net.Conn.
func (socket *Socket) Read(buffer []byte) (int, error) {
	blocking, err := socket.moveToRuntime()
	if err != nil {
		return 0, err
	}
	return blocking.Read(buffer)
}

// Write implements net.Conn.
func (socket *Socket) Write(data []byte) (int, error) {
	blocking, err := socket.moveToRuntime()
	if err != nil {
		return 0, err
	}
	return blocking.Write(data)
}

// CloseWrite sends the end of the stream.
func (socket *Socket) CloseWrite() error {
	socket.mutex.RLock()
	defer socket.mutex.RUnlock()
	return os.NewSyscallError("shutdown", unix.Shutdown(socket.descriptor, unix.SHUT_WR))
}

// LocalAddr implements net.Conn.
func (socket *Socket) LocalAddr() net.Addr { return socket.localAddress }

// RemoteAddr implements net.Conn.
func (socket *Socket) RemoteAddr() net.Addr { return socket.remoteAddress }

// SetDeadline implements net.Conn. Deadlines do not apply to Receive and Send.
func (socket *Socket) SetDeadline(deadline time.Time) error {
	return errors.Join(socket.SetReadDeadline(deadline), socket.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (socket *Socket) SetReadDeadline(deadline time.Time) error {
	return socket.setDeadline(&socket.readDeadline, blockingConn.SetReadDeadline, deadline)
}

// SetWriteDeadline implements net.Conn.
func (socket *Socket) SetWriteDeadline(deadline time.Time) error {
	return socket.setDeadline(&socket.writeDeadline, blockingConn.SetWriteDeadline, deadline)
}

func (socket *Socket) setDeadline(field *time.Time, apply func(blockingConn, time.Time) error, value time.Time) error {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	*field = value
	if socket.blocking == nil {
		return nil
	}
	return apply(socket.blocking, value)
}

// Control runs action, which must neither block nor call the socket's methods, unless the socket is closed.
func (socket *Socket) Control(action func(descriptor uintptr)) error {
	socket.mutex.RLock()
	defer socket.mutex.RUnlock()
	if socket.descriptor < 0 {
		return net.ErrClosed
	}
	action(uintptr(socket.descriptor))
	return nil
}

// RawRead is syscall.RawConn.Read. The rules of Control apply to attempt. If the first one succeeds, the socket stays
// in its poller.
func (socket *Socket) RawRead(attempt func(descriptor uintptr) (isDone bool)) error {
	if socket.attemptBefore(&socket.readDeadline, attempt) {
		return nil
	}
	raw, err := socket.getRuntimeConn()
	if err != nil {
		return err
	}
	return raw.Read(attempt)
}

// RawWrite is RawRead for the output, and waits for at most timeout. Only a call that waits needs a timer.
func (socket *Socket) RawWrite(timeout time.Duration, attempt func(descriptor uintptr) (isDone bool)) error {
	if socket.attemptBefore(&time.Time{}, attempt) {
		return nil
	}
	raw, err := socket.getRuntimeConn()
	if err != nil {
		return err
	}
	// A deadline fails only on a closed socket, which Write reports.
	_ = socket.SetWriteDeadline(time.Now().Add(timeout))
	defer func() { _ = socket.SetWriteDeadline(time.Time{}) }()
	return raw.Write(attempt)
}

func (socket *Socket) attemptBefore(deadline *time.Time, attempt func(uintptr) bool) (isDone bool) {
	socket.mutex.RLock()
	defer socket.mutex.RUnlock()
	isUsable := socket.descriptor >= 0 && (deadline.IsZero() || time.Until(*deadline) > 0)
	return isUsable && attempt(uintptr(socket.descriptor))
}

func (socket *Socket) getRuntimeConn() (syscall.RawConn, error) {
	blocking, err := socket.moveToRuntime()
	if err != nil {
		return nil, err
	}
	return blocking.SyscallConn()
}
