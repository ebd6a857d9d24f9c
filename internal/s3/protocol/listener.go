package protocol

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// defaultIdleTimeout equals the time after which a node ends a silent upload.
const defaultIdleTimeout = 30 * time.Second

// timeoutListener gives its connections the timeouts that the library has no option for.
type timeoutListener struct {
	net.Listener
	idleTimeout time.Duration
}

func (l timeoutListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &timeoutConnection{Conn: connection, idleTimeout: l.idleTimeout}, nil
}

// timeoutConnection fails a read that gets no byte, and a write that sends none, within idleTimeout.
// An explicit read deadline takes precedence.
type timeoutConnection struct {
	net.Conn
	idleTimeout     time.Duration
	hasReadDeadline atomic.Bool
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

func (c *timeoutConnection) Write(buffer []byte) (totalBytes int, err error) {
	for {
		if err := c.SetWriteDeadline(time.Now().Add(c.idleTimeout)); err != nil {
			return totalBytes, err
		}
		byteCount, err := c.Conn.Write(buffer[totalBytes:])
		totalBytes += byteCount
		if byteCount == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return totalBytes, err
		}
	}
}
