package httpserver

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// maxDiscardDuration lets a client at 1 MB/s finish a refused upload of over three times the default limit.
const maxDiscardDuration = 15 * time.Minute

// closeStream ends the output so that the client receives all of it, if the client still reads.
func (connection *connection) closeStream() {
	if connection.writer.err != nil || connection.waitUntilSent() != nil {
		return
	}
	if halfCloser, ok := connection.stream.(interface{ CloseWrite() error }); ok {
		_ = halfCloser.CloseWrite()
	}
	if connection.hasUnreadInput || connection.reader.Buffered() > 0 {
		connection.discardInput()
	}
}

// waitUntilSent keeps the socket open for a client that has paused within the last bytes of a
// response. The kernel resets a closed socket whose peer accepts nothing for a few minutes.
func (connection *connection) waitUntilSent() error {
	tcpConnection, isTCP := connection.accepted.(*eventloop.Socket)
	if !isTCP || connection.server.isShuttingDown.Load() {
		return nil
	}
	setUnsentLimit(tcpConnection, 1)
	return connection.waitForClient(func() error { return pollWritable(tcpConnection, connection.server.options.Timeouts.Transfer) })
}

// discardInput reads what the client sends after an early response. To close with unread input would
// send a reset, and a client that reads only after its last write would never see the response.
func (connection *connection) discardInput() {
	server := connection.server
	if _, isOpen := connection.discardFor(server.options.Timeouts.Linger); !isOpen || connection.isRefused || connection.isDiscardBrief {
		return
	}
	server.stalled.AddEntry(&connection.stalledEntry, 0)
	defer server.stalled.RemoveEntry(&connection.stalledEntry)
	for startTime := time.Now(); time.Since(startTime) < maxDiscardDuration; {
		if byteCount, isOpen := connection.discardFor(server.options.Timeouts.Transfer); !isOpen || byteCount == 0 {
			return
		}
	}
}

// discardFor returns what the client sent during duration, and whether it has yet to end its stream.
func (connection *connection) discardFor(duration time.Duration) (byteCount int64, isOpen bool) {
	_ = connection.accepted.SetReadDeadline(time.Now().Add(duration))
	byteCount, err := io.Copy(io.Discard, connection.accepted)
	return byteCount, errors.Is(err, os.ErrDeadlineExceeded)
}
