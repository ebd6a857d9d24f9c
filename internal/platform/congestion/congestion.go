// Package congestion keeps BBR off the connections inside a data center.
//
// BBR paces packets with a timer each, which makes a large transfer cost about 45% more CPU and gains
// nothing on a short path. Reno replaces it, because only Reno is always allowed without privileges.
// Any other default of the system stays. See journal/hot-serving.md.
package congestion

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pacedAlgorithm = "bbr"
	localAlgorithm = "reno"
	// maxLocalRoundTrip covers the zones of one region.
	maxLocalRoundTrip = 3 * time.Millisecond
)

// AvoidPacing replaces BBR on a socket that is about to connect, or on the future connections of a listener.
func AvoidPacing(socket syscall.RawConn) (isReplaced bool) {
	return IsPaced(socket) && setAlgorithm(socket, localAlgorithm)
}

// IsPaced reports whether socket uses BBR.
func IsPaced(socket interface{ Control(func(uintptr)) error }) bool {
	var algorithm string
	_ = socket.Control(func(descriptor uintptr) {
		algorithm, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return algorithm == pacedAlgorithm
}

func setAlgorithm(socket syscall.RawConn, algorithm string) (isSet bool) {
	_ = socket.Control(func(descriptor uintptr) {
		isSet = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil
	})
	return isSet
}

// WrapListener returns listener, on which only the connections with a long handshake keep BBR.
func WrapListener(listener net.Listener) net.Listener {
	if tcpListener, isTCP := listener.(*net.TCPListener); isTCP {
		if socket, err := tcpListener.SyscallConn(); err == nil && AvoidPacing(socket) {
			return restoringListener{tcpListener, maxLocalRoundTrip}
		}
	}
	return listener
}

// restoringListener selects BBR for each connection whose handshake took at least minRoundTrip.
type restoringListener struct {
	*net.TCPListener
	minRoundTrip time.Duration
}

func (listener restoringListener) Accept() (net.Conn, error) {
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return nil, err
	}
	if socket, err := accepted.SyscallConn(); err == nil && getRoundTrip(socket) >= listener.minRoundTrip {
		setAlgorithm(socket, pacedAlgorithm)
	}
	return accepted, nil
}

func getRoundTrip(socket syscall.RawConn) (roundTrip time.Duration) {
	_ = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return roundTrip
}
