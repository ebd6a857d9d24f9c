package httpserver

import (
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// initialUnsentBytes bounds the kernel memory of a slow or stalled client.
	initialUnsentBytes = 256 << 10
	// minPromptBytes is what a client must accept without a stall to get the kernel's whole send
	// buffer, with which a fast client costs about 14% less CPU.
	minPromptBytes = 4 << 20
	// systemUnsentLimit selects net.ipv4.tcp_notsent_lowat, which is unlimited by default.
	systemUnsentLimit = 0
)

// setUnsentLimit can fail only on a closed connection, which the next read or write reports.
func setUnsentLimit(connection *net.TCPConn, limitBytes int) {
	if rawConnection, err := connection.SyscallConn(); err == nil {
		_ = rawConnection.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
		})
	}
}

func (socket *tcpSocket) countPromptBytes(sentBytes int) {
	wasLimited := socket.promptBytes < minPromptBytes
	if socket.promptBytes += int64(sentBytes); wasLimited && socket.promptBytes >= minPromptBytes {
		setUnsentLimit(socket.connection, systemUnsentLimit)
	}
}

// waitWritable fails only after a whole Timeouts.Transfer in which the client acknowledged nothing.
// A slow client can need longer than that to drain a full send buffer.
func (socket *tcpSocket) waitWritable() error {
	socket.promptBytes = 0
	setUnsentLimit(socket.connection, initialUnsentBytes)
	defer func() { _ = socket.connection.SetWriteDeadline(time.Time{}) }()
	for {
		queuedBytes := socket.getQueuedBytes()
		_ = socket.connection.SetWriteDeadline(time.Now().Add(socket.timeouts.Transfer))
		err := socket.rawConnection.Write(isWritable)
		if !errors.Is(err, os.ErrDeadlineExceeded) || socket.getQueuedBytes() >= queuedBytes {
			return err
		}
	}
}

// isWritable is also true after an error, which the next send reports if it matters.
func isWritable(descriptor uintptr) bool {
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
	return readyCount != 0 || err != nil
}

// getQueuedBytes returns the unacknowledged bytes in the send buffer, or 0 for a closed connection.
func (socket *tcpSocket) getQueuedBytes() (queuedBytes int) {
	_ = socket.rawConnection.Control(func(descriptor uintptr) {
		queuedBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	})
	return queuedBytes
}
