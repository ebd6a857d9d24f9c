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
	phaseFetching              // ServeRead has begun since the last scan
	phaseWaiting               // ServeRead began before the last scan, and has written nothing
	phaseAdmitted              // ServeRead has written a part of its response
)

// beginWrite returns the argument of endWrite.
func (connection *connection) beginWrite() (isInRead bool) {
	return connection.readPhase.Swap(phaseNoFetch) != phaseNoFetch
}

func (connection *connection) endWrite(isInRead bool) {
	if isInRead {
		connection.readPhase.Store(phaseAdmitted)
	}
}

// cancelAbandonedRead ends the context of a waiting ServeRead whose client has left. A FIN may be a half-close, so it
// ends only a read that has written nothing. A client that closes with unread bytes, or gets more, sends a reset.
func (connection *connection) cancelAbandonedRead() {
	if connection.readPhase.CompareAndSwap(phaseFetching, phaseWaiting) {
		return
	}
	phase := connection.readPhase.Load()
	if phase == phaseWaiting && hasInputEnded(connection.accepted) || phase == phaseAdmitted && hasPollEvent(connection.accepted, unix.POLLHUP) {
		connection.cancelReads(errInputEnded)
	}
}

// hasInputEnded reports whether the client has sent a FIN or a reset, even behind unread bytes.
func hasInputEnded(connection net.Conn) bool { return hasPollEvent(connection, unix.POLLRDHUP) }

// hasPollEvent reports whether the socket has event or an error.
func hasPollEvent(connection net.Conn, event int16) (hasEvent bool) {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		controlSocket(tcpConnection, func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: event}}, 0) // The next scan repeats a failed call.
			hasEvent = readyCount > 0
		})
	}
	return hasEvent
}
