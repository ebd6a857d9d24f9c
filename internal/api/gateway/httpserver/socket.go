package httpserver

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/congestion"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// maxRawCallCount bounds the raw system calls of a goroutine that does not park: see countRawCall.
const maxRawCallCount = 8

// tcpSocket is the input and the sender of a TCP connection. It makes its own non-blocking
// system calls, and uses the runtime's poller only to wait.
type tcpSocket struct {
	connection        *eventloop.Socket
	isOnLoop          bool // Reads and sends must not wait.
	timeouts          *Timeouts
	rawCallCount      int   // since the goroutine last parked
	bytesSinceStall   int64 // sent since the last stall
	canCork, isCorked bool
	pages             sharedPages

	// The callbacks of RawRead and RawWrite are bound once, and their state is here, to avoid allocations.
	readHandler, writeHandler func(descriptor uintptr) bool
	reception                 reception
	transfer                  transfer
	message                   unix.Msghdr
	vectors                   [2]unix.Iovec
}

// transfer is the unsent part of one send.
type transfer struct {
	text, data     []byte
	isFile         bool // data is also at fileOffset of fileDescriptor
	fileDescriptor int
	fileOffset     int64
	errno          unix.Errno
}

func (socket *tcpSocket) open(connection *eventloop.Socket, timeouts *Timeouts) {
	socket.connection, socket.timeouts = connection, timeouts
	socket.canCork = !congestion.IsPaced(connection) // With pacing, TCP_CORK costs more than it saves.
	socket.readHandler, socket.writeHandler = socket.continueReception, socket.continueTransfer
	socket.message.Iov = &socket.vectors[0]
	socket.message.SetIovlen(len(socket.vectors))
	setUnsentLimit(connection, initialUnsentBytes)
}

// countRawCall precedes each raw system call. Unlike an ordinary call, a raw one does not wake the
// runtime's monitor thread, which saves a third of the CPU of a moderately busy process. That thread
// also preempts goroutines, so a goroutine that keeps running wakes it with an ordinary call.
func (socket *tcpSocket) countRawCall() {
	if socket.isOnLoop {
		return // A loop yields by itself.
	}
	socket.rawCallCount++
	if socket.rawCallCount > maxRawCallCount {
		socket.rawCallCount = 0
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
	}
}

func (socket *tcpSocket) send(text []byte, chunk cache.Chunk, start, end int) (textBytes, chunkBytes int, err error) {
	pending := &socket.transfer
	pending.text, pending.data = text, chunk.Data[start:end]
	if end-start >= videoid.SmallBytes {
		pending.fileDescriptor, pending.fileOffset, pending.isFile = chunk.ShareFile()
		pending.fileOffset += int64(start)
	}
	var reservation cache.PageReservation
	if pending.isFile {
		reservation, pending.isFile = chunk.TryReservePages()
	}
	err = socket.connection.RawWrite(socket.timeouts.Stall, socket.writeHandler)
	if pending.errno == unix.EAGAIN || errors.Is(err, os.ErrDeadlineExceeded) {
		err = ErrStalled
	} else if pending.errno != 0 {
		err = pending.errno
	}
	textBytes, chunkBytes = len(text)-len(pending.text), end-start-len(pending.data)
	if socket.pages.sentBytes.Add(int64(textBytes + chunkBytes)); pending.isFile {
		socket.pages.addSend(reservation)
	}
	socket.transfer, socket.vectors = transfer{}, [2]unix.Iovec{} // drops every reference to the chunk
	socket.countSentBytes(chunkBytes)
	return textBytes, chunkBytes, err
}

// continueTransfer returns false if the send buffer is full. On a loop it sets errno instead.
func (socket *tcpSocket) continueTransfer(descriptor uintptr) bool {
	pending := &socket.transfer
	for len(pending.text)+len(pending.data) > 0 && pending.errno == 0 {
		switch byteCount, errno := socket.sendOnce(descriptor); errno {
		case 0:
			textBytes := min(byteCount, len(pending.text))
			pending.text, pending.data = pending.text[textBytes:], pending.data[byteCount-textBytes:]
		case unix.EINTR: // sendfile checks for signals between pages.
		case unix.EAGAIN:
			if socket.isOnLoop {
				pending.errno = errno
				return true
			}
			socket.rawCallCount = 0
			return false
		default:
			pending.errno = errno
		}
	}
	return true
}

func (socket *tcpSocket) sendOnce(descriptor uintptr) (int, unix.Errno) {
	socket.countRawCall()
	pending := &socket.transfer
	if pending.isFile && len(pending.text) == 0 {
		byteCount, _, errno := unix.RawSyscall6(unix.SYS_SENDFILE, descriptor, uintptr(pending.fileDescriptor),
			uintptr(unsafe.Pointer(&pending.fileOffset)), uintptr(len(pending.data)), 0, 0)
		return int(byteCount), errno
	}
	data, flags := pending.data, unix.MSG_NOSIGNAL
	if pending.isFile {
		data, flags = nil, flags|unix.MSG_MORE
	}
	for index, part := range [2][]byte{pending.text, data} {
		socket.vectors[index].Base = unsafe.SliceData(part)
		socket.vectors[index].SetLen(len(part))
	}
	byteCount, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&socket.message)), uintptr(flags))
	return int(byteCount), errno
}
