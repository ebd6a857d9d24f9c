package client

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getSendIdleTime returns how long ago the kernel last both sent data on connection and received an acknowledgement.
func getSendIdleTime(connection net.Conn) (idleTime time.Duration, isKnown bool) {
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0, false
	}
	if rawConnection, err := socket.SyscallConn(); err == nil {
		_ = rawConnection.Control(func(descriptor uintptr) { // It fails only on a closed connection.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				idleTime, isKnown = time.Duration(max(info.Last_data_sent, info.Last_ack_recv))*time.Millisecond, true
			}
		})
	}
	return idleTime, isKnown
}
