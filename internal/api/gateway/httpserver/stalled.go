package httpserver

import (
	"errors"
	"os"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// Evict implements httputil.Evictable.
func (connection *connection) Evict() {
	if tcpConnection, isTCP := connection.accepted.(*eventloop.Socket); isTCP {
		discardUnsentAtClose(tcpConnection)
	}
	// Close waits for the system calls of the connection's job.
	go connection.accepted.Close()
}

// waitForClient repeats waitOnce for as long as it times out. The connection is in Server.stalled
// while its client has acknowledged nothing during the last call.
//
// The kernel ends the wait if the client stops answering retransmissions or window probes.
// TCP_USER_TIMEOUT cannot shorten that, because it also ends a live connection whose window stays closed.
func (connection *connection) waitForClient(waitOnce func() error) error {
	stalled := &connection.server.stalled
	defer stalled.RemoveEntry(&connection.stalledEntry)
	for {
		previousBytes := getQueuedBytes(connection.accepted)
		if err := waitOnce(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if queuedBytes := getQueuedBytes(connection.accepted); queuedBytes == previousBytes {
			stalled.AddEntry(&connection.stalledEntry, queuedBytes)
		} else {
			stalled.RemoveEntry(&connection.stalledEntry)
		}
	}
}
