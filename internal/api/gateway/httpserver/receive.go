package httpserver

import (
	"errors"
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// errWouldBlock is the result of a Read inside runReadLoop that has found no input. It is a temporary
// net.Error, so a TLS connection survives it.
const errWouldBlock = unix.EAGAIN

// reception is the receiving state of a tcpSocket.
type reception struct {
	isInLoop   bool    // inside runReadLoop
	descriptor uintptr // valid while isInLoop
	isDrained  bool    // the latest receive left neither bytes nor an end of stream

	byteCount int
	errno     unix.Errno
	message   unix.Msghdr
	vector    unix.Iovec
	control   struct { // the TCP_INQ control message
		header      unix.Cmsghdr
		queuedBytes int32 // also positive if only the end of the stream remains
	}
}

// prepareReception makes each receive report the input that remains.
func (socket *tcpSocket) prepareReception() error {
	reception := &socket.reception
	reception.message.Iov, reception.message.Control = &reception.vector, (*byte)(unsafe.Pointer(&reception.control))
	reception.message.SetIovlen(1)
	var optionErr error
	err := socket.rawConnection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INQ, 1)
	})
	return errors.Join(err, optionErr)
}

// runReadLoop calls consume now and whenever input arrives, until it returns false, which it may do
// at any time, or the read deadline passes. It may return true only after Read has returned errWouldBlock.
//
// Outside this loop each Read must try a system call before it waits, and between requests that call
// always fails. Inside one RawConn.Read, the poller loses no event.
func (socket *tcpSocket) runReadLoop(consume func() bool) error {
	reception := &socket.reception
	defer func() { reception.isInLoop = false }()
	return socket.rawConnection.Read(func(descriptor uintptr) bool {
		reception.isInLoop, reception.descriptor, reception.isDrained = true, descriptor, false
		socket.rawCallCount = 0
		return !consume()
	})
}

// Read blocks until there is input or the read deadline has passed, except inside runReadLoop.
func (socket *tcpSocket) Read(buffer []byte) (int, error) {
	reception := &socket.reception
	if reception.isInLoop && reception.isDrained {
		return 0, errWouldBlock
	}
	reception.vector.Base = unsafe.SliceData(buffer)
	reception.vector.SetLen(len(buffer))
	var err error
	if !reception.isInLoop {
		err = socket.rawConnection.Read(socket.readHandler)
	} else if !socket.continueReception(reception.descriptor) {
		err = errWouldBlock
	}
	reception.vector.Base = nil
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
	reception.message.SetControllen(int(unsafe.Sizeof(reception.control)))
	byteCount, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&reception.message)), 0)
	if errno == unix.EAGAIN {
		socket.rawCallCount = 0
		return false
	}
	reception.byteCount, reception.errno = int(byteCount), errno
	reception.isDrained = errno == 0 && reception.message.Controllen > 0 && reception.control.queuedBytes == 0
	return true
}
