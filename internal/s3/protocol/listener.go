package protocol

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/s3/extents"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	// defaultIdleTimeout equals the time after which a node ends a silent upload.
	defaultIdleTimeout = 30 * time.Second
	// A connection discards the rest of a refused upload for at most maxLingerTime, or until it is silent for lingerIdleTimeout.
	maxLingerTime     = time.Minute
	lingerIdleTimeout = 2 * time.Second
	// drainedBytes is the size up to which the library discards a refused body itself, and keeps the connection.
	drainedBytes = 256 << 10
)

// timeoutListener gives its connections the timeouts that the library has no option for.
type timeoutListener struct {
	net.Listener
	idleTimeout time.Duration
	stalled     *httputil.StalledList
}

func (l timeoutListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &timeoutConnection{Conn: connection, idleTimeout: l.idleTimeout, stalled: l.stalled}, nil
}

// timeoutConnection fails a read that gets no byte within idleTimeout, unless it has an explicit read deadline.
// A write whose client acknowledges none for that long, as a paused player does, waits in stalled.
type timeoutConnection struct {
	net.Conn
	idleTimeout     time.Duration
	stalled         *httputil.StalledList
	hasReadDeadline atomic.Bool
	shouldLinger    atomic.Bool
	// isUsed is set by the first byte of a request.
	isUsed bool
	// body is that of the latest download without TLS.
	body *extents.Reader
	// sentBytes counts the writes that have returned.
	sentBytes    atomic.Int64
	reservations cache.SocketReservations
}

func getConnection(request *fasthttp.RequestCtx) *timeoutConnection {
	return unwrapConnection(request.Conn())
}

func unwrapConnection(connection net.Conn) *timeoutConnection {
	if encrypted, isTLS := connection.(*tlsConnection); isTLS {
		connection = encrypted.records.Conn
	}
	return connection.(*timeoutConnection)
}

// setLinger prepares the connection of request, whose response is complete, for being closed.
func setLinger(request *fasthttp.RequestCtx) {
	declaredBytes := request.Request.Header.ContentLength()
	isLarge := declaredBytes > drainedBytes || declaredBytes == -1 // The latter is a chunked body.
	getConnection(request).shouldLinger.Store(isLarge && request.Response.StatusCode() >= http.StatusBadRequest)
}

// Close first discards the rest of a refused upload. Unread bytes would reset the connection, and a client that
// reads only after its last write, as boto3 does, would report the reset instead of the refusal.
func (c *timeoutConnection) Close() error {
	if c.shouldLinger.Swap(false) {
		timer := time.AfterFunc(maxLingerTime, func() { _ = c.Conn.Close() })
		defer timer.Stop()
		_, _ = io.Copy(io.Discard, &timeoutConnection{Conn: c.Conn, idleTimeout: lingerIdleTimeout})
	}
	return c.Conn.Close()
}

func (c *timeoutConnection) SetReadDeadline(deadline time.Time) error {
	c.hasReadDeadline.Store(!deadline.IsZero())
	return c.Conn.SetReadDeadline(deadline)
}

func (c *timeoutConnection) Read(buffer []byte) (int, error) {
	if !c.hasReadDeadline.Load() {
		if err := c.Conn.SetReadDeadline(time.Now().Add(c.idleTimeout)); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(buffer)
}

func (c *timeoutConnection) Write(data []byte) (int, error) {
	if c.body != nil {
		if chunk, isPinned := c.body.FindChunk(data); isPinned {
			return c.writePinnedChunk(chunk)
		}
	}
	return c.writeBytes(data)
}

// writeBytes ends only with an error of the socket. The kernel reports one if the client stops answering.
func (c *timeoutConnection) writeBytes(data []byte) (int, error) {
	byteCount, err := c.writeForInterval(data)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return c.waitForClient(data, byteCount)
	}
	return byteCount, err
}

func (c *timeoutConnection) writeForInterval(data []byte) (int, error) {
	const checksPerTimeout = 16
	if err := c.SetWriteDeadline(time.Now().Add(c.idleTimeout / checksPerTimeout)); err != nil {
		return 0, err
	}
	return c.copyBytes(data)
}

// waitForClient writes data from offset on, and measures progress by the client's acknowledgements. A write is no
// measure, because Linux resumes it only once a third of the send buffer is free, which takes a slow viewer longer than
// idleTimeout.
func (c *timeoutConnection) waitForClient(data []byte, offset int) (int, error) {
	entry := &httputil.StalledEntry{Connection: c}
	defer c.stalled.RemoveEntry(entry)
	acknowledgedBytes, progressAt := c.getAcknowledgedBytes(), time.Now()
	for {
		byteCount, err := c.writeForInterval(data[offset:])
		offset += byteCount
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return offset, err
		}
		if currentBytes := c.getAcknowledgedBytes(); currentBytes != acknowledgedBytes {
			acknowledgedBytes, progressAt = currentBytes, time.Now()
			c.stalled.RemoveEntry(entry)
		} else if time.Since(progressAt) >= c.idleTimeout {
			c.stalled.AddEntry(entry, int(c.sentBytes.Load()-currentBytes))
		}
	}
}

// Evict implements httputil.Evictable.
func (c *timeoutConnection) Evict() {
	c.discardUnsentAtClose()
	go c.Conn.Close() // It waits for the write to return.
}
