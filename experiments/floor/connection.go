//go:build linux

package main

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// viewerGreeting is the first byte that a viewer sends. A node sends its index instead.
const viewerGreeting = 255

// errWouldBlock is a temporary net.Error, so crypto/tls keeps a partial record and accepts a later Read.
var errWouldBlock error = unix.EAGAIN

// socket is the net.Conn below TLS. It blocks during the handshake. After detachFromRuntime, Read returns only the
// bytes that the loop has received, and Write only collects records.
type socket struct {
	net.Conn
	isDetached     bool
	descriptor     int
	unread, unsent []byte
}

func (socket *socket) Read(destination []byte) (int, error) {
	if !socket.isDetached {
		return socket.Conn.Read(destination)
	}
	if len(socket.unread) == 0 {
		return 0, errWouldBlock
	}
	byteCount := copy(destination, socket.unread)
	socket.unread = socket.unread[byteCount:]
	return byteCount, nil
}

func (socket *socket) Write(data []byte) (int, error) {
	if !socket.isDetached {
		return socket.Conn.Write(data)
	}
	socket.unsent = append(socket.unsent, data...)
	return len(data), nil
}

// detachFromRuntime removes the socket from the Go runtime's poller, which would wake a thread for each segment.
func (socket *socket) detachFromRuntime() error {
	raw, err := socket.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(original uintptr) { socket.descriptor, err = unix.Dup(int(original)) })
	socket.isDetached = true
	return errors.Join(err, controlErr, socket.Close())
}

// receiveBytes sets socket.unread to a prefix of buffer. It returns io.EOF once the other end has closed or failed.
func (socket *socket) receiveBytes(buffer []byte) error {
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(socket.descriptor),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		byteCount = 0
	case errno != 0 || byteCount == 0:
		return io.EOF
	}
	socket.unread = buffer[:byteCount]
	return nil
}

// sendBytes writes socket.unsent and then payload in one system call, and keeps what the kernel does not take.
func (socket *socket) sendBytes(payload []byte) {
	vectors := [2]unix.Iovec{{Base: unsafe.SliceData(socket.unsent)}, {Base: unsafe.SliceData(payload)}}
	vectors[0].SetLen(len(socket.unsent))
	vectors[1].SetLen(len(payload))
	header := unix.Msghdr{Iov: &vectors[0], Iovlen: 2}
	result, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(socket.descriptor),
		uintptr(unsafe.Pointer(&header)), unix.MSG_NOSIGNAL)
	sentBytes := int(result)
	if errno != 0 { // receiveBytes reports a broken connection.
		sentBytes = 0
	}
	sentPrefixBytes := min(sentBytes, len(socket.unsent))
	socket.unsent = append(socket.unsent[:0], socket.unsent[sentPrefixBytes:]...)
	socket.unsent = append(socket.unsent, payload[sentBytes-sentPrefixBytes:]...)
}

// connection leads to a viewer or to another node.
type connection struct {
	socket
	session *tls.Conn // nil for a viewer without TLS.
	isPeer  bool
	isDirty bool   // It is in node.dirty.
	input   []byte // The plaintext of an incomplete message.
	output  []byte // The plaintext to send at the end of this poll.
	batch   []byte // The shard requests that wait for options.batchInterval.
}

// appendPlaintext appends the plaintext of connection.unread to buffer, which has the capacity for it.
func (connection *connection) appendPlaintext(buffer []byte) ([]byte, error) {
	if connection.session == nil {
		return append(buffer, connection.unread...), nil
	}
	for {
		byteCount, err := connection.session.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+byteCount]
		if errors.Is(err, errWouldBlock) {
			return buffer, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// flushOutput sends connection.output and then payload.
func (connection *connection) flushOutput(payload []byte) (err error) {
	if connection.session == nil {
		connection.unsent = append(connection.unsent, connection.output...)
		connection.sendBytes(payload)
	} else {
		connection.output = append(connection.output, payload...)
		_, err = connection.session.Write(connection.output)
		connection.sendBytes(nil)
	}
	connection.output = connection.output[:0]
	return err
}

func dialNode(address string, greeting byte) (net.Conn, error) {
	dialer := net.Dialer{Control: avoidPacing}
	stream, err := dialer.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	_, err = stream.Write([]byte{greeting})
	return stream, err
}
