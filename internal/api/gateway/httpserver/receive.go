package httpserver

import (
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// reception is the argument and the result of one blocking Read of a tcpSocket.
type reception struct {
	buffer    []byte
	byteCount int
	errno     unix.Errno
}

// Read blocks until there is input or the read deadline has passed. On a loop it returns eventloop.ErrWouldBlock.
func (socket *tcpSocket) Read(buffer []byte) (int, error) {
	if socket.isOnLoop {
		return socket.connection.Receive(buffer)
	}
	reception := &socket.reception
	reception.buffer = buffer
	err := socket.connection.RawRead(socket.readHandler)
	reception.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case reception.errno != 0:
		return 0, reception.errno
	case reception.byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return reception.byteCount, nil
}

// continueReception returns false if the socket has no input. A non-blocking receive is never interrupted.
func (socket *tcpSocket) continueReception(descriptor uintptr) bool {
	socket.countRawCall()
	reception := &socket.reception
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(reception.buffer))), uintptr(len(reception.buffer)), 0, 0, 0)
	if errno == unix.EAGAIN {
		socket.rawCallCount = 0
		return false
	}
	reception.byteCount = int(byteCount)
	reception.errno = errno
	return true
}
