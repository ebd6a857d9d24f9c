package httpserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// statusLinePrefix starts every response, so it can be sent before the status is known.
const statusLinePrefix = "HTTP/1.1 "

// slowReadScanCount covers the 5 s within which a node answers the start of a view.
const slowReadScanCount = 5

// resetTimeout is how long HasClientClosed waits for the answer to its probe. It exceeds a round trip between regions.
const (
	resetTimeout      = 500 * time.Millisecond
	resetPollInterval = 5 * time.Millisecond
)

var errInputEnded = fmt.Errorf("the client closed the connection while the request waited: %w", context.Canceled)

// handlerKind says what a scan does for the request in progress.
type handlerKind int

const (
	handlerUnwatched handlerKind = iota // no request, or one that completes without its client
	handlerRead
	handlerGeneral // a request with a body, or a GET or HEAD outside ServeRead
)

// handlerState is what a connection shares with the scan.
type handlerState struct {
	// mutex also covers each read and write of a handler, so that the scan can write between them.
	mutex       sync.Mutex
	kind        handlerKind
	hasWritten  bool // a part of the current response, beyond earlyBytes
	scanCount   int  // since the handler began or last wrote
	earlyBytes  int  // of statusLinePrefix, which the scan has sent
	nextProbeAt int  // a value of scanCount
	// interimTimer is nil unless an interim response is scheduled.
	interimTimer *time.Timer
}

// setKind precedes and follows each watched handler, and follows an interim response.
func (state *handlerState) setKind(kind handlerKind) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.kind, state.hasWritten, state.scanCount, state.nextProbeAt = kind, false, 0, 0
	state.cancelInterimLocked()
}

// HasSlowRead reports whether a recent scan found a ServeRead that had waited for slowReadScanCount scans, and not for its client.
func (server *Server) HasSlowRead() bool {
	seenAt := server.slowReadSeenAt.Load()
	return seenAt != nil && time.Since(*seenAt) < slowReadScanCount*scanInterval
}

// scanHandler records a slow read, and ends the context of a waiting handler whose client has sent a reset.
func (connection *connection) scanHandler() {
	state := &connection.handler
	if !state.mutex.TryLock() {
		return // The read or write in progress reports a reset itself.
	}
	defer state.mutex.Unlock()
	if state.scanCount++; state.kind == handlerUnwatched || state.scanCount == 1 {
		return
	}
	if state.kind == handlerRead && state.scanCount > slowReadScanCount {
		connection.server.slowReadSeenAt.Store(new(time.Now()))
	}
	if !state.hasWritten && state.scanCount >= state.nextProbeAt && hasPollEvent(connection.accepted, unix.POLLRDHUP) {
		connection.probeClientLocked()
	}
	if hasPollEvent(connection.accepted, unix.POLLHUP) {
		connection.cancelReads(errInputEnded)
	}
}

// probeClientLocked sends the next byte of the response to a client that has sent a FIN. One that has closed answers with
// a reset, and one that has half-closed does not. That one may close later, so the probes repeat at doubling intervals.
func (connection *connection) probeClientLocked() {
	state := &connection.handler
	// Queued bytes are a probe already, and could block the send.
	if state.earlyBytes < len(statusLinePrefix) && getQueuedBytes(connection.accepted) == 0 {
		// The caller's poll reports a failure.
		sentBytes, _, _ := connection.writer.sender.send([]byte{statusLinePrefix[state.earlyBytes]}, cache.Chunk{}, 0, 0)
		state.nextProbeAt = state.scanCount + 1<<state.earlyBytes
		state.earlyBytes += sentBytes
	}
}

// HasClientClosed reports whether the client of a request of Options.Handler has closed its connection, and not only half-closed it.
// It returns at once unless the client has sent a FIN.
func HasClientClosed(request *http.Request) bool {
	body, hasConnection := request.Body.(*requestBody)
	if !hasConnection || !hasPollEvent(body.connection.accepted, unix.POLLRDHUP) {
		return false
	}
	connection := body.connection
	connection.handler.mutex.Lock()
	connection.probeClientLocked()
	connection.handler.mutex.Unlock()
	for deadline := time.Now().Add(resetTimeout); !hasPollEvent(connection.accepted, unix.POLLHUP); time.Sleep(resetPollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// hasPollEvent reports whether the socket has event or an error.
func hasPollEvent(connection net.Conn, event int16) (hasEvent bool) {
	if tcpConnection, isTCP := connection.(*eventloop.Socket); isTCP {
		controlSocket(tcpConnection, func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: event}}, 0) // The next scan repeats a failed call.
			hasEvent = readyCount > 0
		})
	}
	return hasEvent
}
