package httpserver

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"time"

	"github.com/coralreel/coralreel/internal/storage/cache"
)

// recordBytes is the payload of a full TLS record. It bounds the backlog of a stalled client.
const recordBytes = 16 << 10

// streamSender is the sender for TLS and for any connection that is not a *net.TCPConn.
type streamSender struct {
	stream   net.Conn // backlog, or TLS above it
	backlog  *backlogConn
	timeouts *Timeouts
}

func newStreamSender(accepted net.Conn, tlsConfig *tls.Config, timeouts *Timeouts) *streamSender {
	sender := &streamSender{backlog: &backlogConn{Conn: accepted}, timeouts: timeouts}
	sender.stream = sender.backlog
	if tlsConfig != nil {
		sender.stream = tls.Server(sender.backlog, tlsConfig)
	}
	return sender
}

func (sender *streamSender) send(text []byte, chunk cache.Chunk, start, end int) (textBytes, chunkBytes int, err error) {
	_ = sender.backlog.SetWriteDeadline(time.Now().Add(sender.timeouts.Stall))
	data := chunk.Data[start:end]
	if len(text) > 0 {
		chunkBytes = max(0, min(len(data), recordBytes-len(text)))
		if _, err := sender.stream.Write(append(text, data[:chunkBytes]...)); err != nil {
			return 0, 0, err
		}
	}
	for chunkBytes < len(data) && len(sender.backlog.unsent) == 0 && err == nil {
		var byteCount int
		byteCount, err = sender.stream.Write(data[chunkBytes:min(len(data), chunkBytes+recordBytes)])
		chunkBytes += byteCount
	}
	if err == nil && len(sender.backlog.unsent) > 0 {
		err = ErrStalled
	}
	return len(text), chunkBytes, err
}

func (sender *streamSender) waitWritable() error {
	_ = sender.backlog.SetWriteDeadline(time.Now().Add(sender.timeouts.Transfer))
	byteCount, err := sender.backlog.Conn.Write(sender.backlog.unsent)
	if sender.backlog.unsent = sender.backlog.unsent[byteCount:]; err == nil {
		sender.backlog.unsent = nil
	}
	return err
}

// observedConn calls beforeRead for each read below TLS.
type observedConn struct {
	net.Conn
	beforeRead func()
}

func (observed observedConn) Read(buffer []byte) (int, error) {
	observed.beforeRead()
	return observed.Conn.Read(buffer)
}

// backlogConn keeps the bytes that miss the write deadline and reports them as written, because a
// TLS connection is unusable after a write timeout.
type backlogConn struct {
	net.Conn
	unsent []byte
}

// maxBacklogBytes exceeds every write of a sender. Only TLS messages that the client triggers while it
// reads nothing can reach it.
const maxBacklogBytes = 1 << 20

func (backlog *backlogConn) Write(data []byte) (byteCount int, err error) {
	if len(backlog.unsent) == 0 {
		if byteCount, err = backlog.Conn.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
			return byteCount, err
		}
	} else if len(backlog.unsent) > maxBacklogBytes {
		return 0, os.ErrDeadlineExceeded
	}
	backlog.unsent = append(backlog.unsent, data[byteCount:]...)
	return len(data), nil
}
