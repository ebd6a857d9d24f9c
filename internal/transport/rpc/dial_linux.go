package rpc

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortSelection lets connections to different peers share a source port. Otherwise bind reserves
// a port for each, and the processes on one source address run out at about 28,000 connections.
func deferPortSelection(raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionErr)
}

// tuneForBulk selects BBR for the requests of a connection between regions. After one lost packet, CUBIC
// needs seconds to regain the window of an upload. Responses keep the host's default: they are short,
// and BBR would pace each over part of a round trip. See journal/real-size.md.
func (socket *socket) tuneForBulk() {
	if socket.isCrossRegion.Load() {
		// Without the kernel module tcp_bbr the call fails, which costs only speed.
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		})
	}
}
