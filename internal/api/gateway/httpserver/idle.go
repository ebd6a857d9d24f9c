package httpserver

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minIdleTime spares the connections in use, whose next request could cross the close on the network.
	minIdleTime = time.Second
	// idleScanInterval bounds the cost of new connections while all open ones are busy.
	idleScanInterval = 100 * time.Millisecond
)

// idleQueue holds the connections that the last scan found idle, longest-idle first. A scan, unlike a
// list that is always current, costs a request no lock. The server's mutex guards it.
type idleQueue struct {
	entries   []idleEntry
	scannedAt time.Time
}

type idleEntry struct {
	connection *connection
	idleSince  int64
}

// closeOldestIdleLocked returns false if no connection has been idle for minIdleTime.
func (server *Server) closeOldestIdleLocked() bool {
	queue := &server.idle
	for len(queue.entries) > 0 || server.scanIdleLocked() {
		oldest := queue.entries[0]
		queue.entries[0], queue.entries = idleEntry{}, queue.entries[1:]
		_, isOpen := server.connections[oldest.connection]
		if isOpen && oldest.connection.idleSince.Load() == oldest.idleSince && oldest.connection.tryMarkClosed() {
			go oldest.connection.accepted.Close() // Close waits for the connection's goroutine.
			return true
		}
	}
	return false
}

// scanIdleLocked refills the empty queue if a scan is due, and reports whether it has entries.
func (server *Server) scanIdleLocked() bool {
	queue := &server.idle
	if time.Since(queue.scannedAt) < idleScanInterval {
		return false
	}
	maxIdleSince := int64(time.Since(server.startedAt) - minIdleTime)
	for open := range server.connections {
		if idleSince := open.idleSince.Load(); idleSince <= maxIdleSince && !open.isRefused && open.state.Load() == stateIdle {
			queue.entries = append(queue.entries, idleEntry{open, idleSince})
		}
	}
	slices.SortFunc(queue.entries, func(left, right idleEntry) int { return cmp.Compare(left.idleSince, right.idleSince) })
	queue.scannedAt = time.Now()
	return len(queue.entries) > 0
}
