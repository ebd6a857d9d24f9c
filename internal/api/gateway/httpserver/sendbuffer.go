package httpserver

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

const (
	// initialUnsentBytes bounds the kernel memory of a slow or stalled client.
	initialUnsentBytes = 256 << 10
	// minBytesSinceStall is what a client must accept without a stall to get the kernel's whole send
	// buffer, with which a fast client costs about 14% less CPU.
	minBytesSinceStall = 4 << 20
	// systemUnsentLimit selects net.ipv4.tcp_notsent_lowat, which is unlimited by default.
	systemUnsentLimit = 0
)

// controlSocket can fail only on a closed connection, which the next read or write reports.
func controlSocket(connection *eventloop.Socket, control func(descriptor uintptr)) {
	_ = connection.Control(control)
}

// discardUnsentAtClose makes Close send a reset, which frees the send buffer at once.
func discardUnsentAtClose(connection *eventloop.Socket) {
	controlSocket(connection, func(descriptor uintptr) {
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

func setUnsentLimit(connection *eventloop.Socket, limitBytes int) {
	controlSocket(connection, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
	})
}

// setCork makes the end of each chunk share a packet with the start of the next, for which it waits at most 200 ms.
func (socket *tcpSocket) setCork(isCorked bool) {
	if !socket.canCork || socket.isCorked == isCorked {
		return
	}
	value := 0
	if socket.isCorked = isCorked; isCorked {
		value = 1
	}
	controlSocket(socket.connection, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
	})
}

func (socket *tcpSocket) countSentBytes(sentBytes int) {
	wasLimited := socket.bytesSinceStall < minBytesSinceStall
	if socket.bytesSinceStall += int64(sentBytes); wasLimited && socket.bytesSinceStall >= minBytesSinceStall {
		setUnsentLimit(socket.connection, systemUnsentLimit)
	}
}

func (socket *tcpSocket) waitWritable() error {
	socket.bytesSinceStall = 0
	setUnsentLimit(socket.connection, initialUnsentBytes)
	return pollWritable(socket.connection, socket.timeouts.Transfer)
}

// pollWritable blocks, for at most timeout, until the unsent bytes are below their limit.
func pollWritable(connection *eventloop.Socket, timeout time.Duration) error {
	return connection.RawWrite(timeout, isWritable)
}

// isWritable is also true after an error, which the next send reports if it matters.
func isWritable(descriptor uintptr) bool {
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
	return readyCount != 0 || err != nil
}

// getQueuedBytes returns the unacknowledged bytes in the send buffer, or 0 unless connection is an open TCP connection.
func getQueuedBytes(connection net.Conn) (queuedBytes int) {
	if tcpConnection, isTCP := connection.(*eventloop.Socket); isTCP {
		controlSocket(tcpConnection, func(descriptor uintptr) { queuedBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return queuedBytes
}
