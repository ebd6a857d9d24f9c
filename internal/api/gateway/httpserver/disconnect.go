package httpserver

import (
	"context"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

var errInputEnded = fmt.Errorf("the client closed its side of the connection while the request waited: %w", context.Canceled)

// The values of connection.readPhase.
const (
	phaseNoFetch  int32 = iota // ServeRead is not running, or waits for its client
	phaseFetching              // ServeRead has begun or written since the last scan
	phaseWaiting
)

// beginWrite returns the argument of endWrite.
func (connection *connection) beginWrite() (isInRead bool) {
	return connection.readPhase.Swap(phaseNoFetch) != phaseNoFetch
}

func (connection *connection) endWrite(isInRead bool) {
	if isInRead {
		connection.readPhase.Store(phaseFetching)
	}
}

// cancelAbandonedRead ends the context of a ServeRead that has written nothing since the last scan, and whose client
// has ended its stream. TCP does not tell that from a half-close, which so is honored only while the response advances.
func (connection *connection) cancelAbandonedRead() {
	phase := &connection.readPhase
	if !phase.CompareAndSwap(phaseFetching, phaseWaiting) && phase.Load() == phaseWaiting && hasInputEnded(connection.accepted) {
		connection.cancelReads(errInputEnded)
	}
}

// hasInputEnded reports whether the client has sent a FIN or a reset, even behind unread bytes.
func hasInputEnded(connection net.Conn) (hasEnded bool) {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		controlSocket(tcpConnection, func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0) // The next scan repeats a failed call.
			hasEnded = readyCount > 0
		})
	}
	return hasEnded
}
