package protocol

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	// A connection beyond maxRefusalCount concurrent refusals is closed without a response.
	maxRefusalCount = 1024
	refusalTimeout  = 5 * time.Second
	// evictionTimeout bounds the wait for an evicted connection to release its resources.
	evictionTimeout = time.Second
	headPrefix      = "HEAD "
)

// limitingListener answers 503 to the connections beyond a limit. fasthttp's own limit closes a TLS connection instead.
type limitingListener struct {
	net.Listener
	// The server releases a unit of connections for each accepted connection that it has closed.
	connections *semaphore.Weighted
	refusals    *semaphore.Weighted
	stalled     *httputil.StalledList
}

func (l limitingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		switch {
		case err != nil || l.connections.TryAcquire(1) || l.replaceStalled():
			return connection, err
		case l.refusals.TryAcquire(1):
			go func() {
				defer l.refusals.Release(1)
				refuseConnection(connection)
			}()
		default:
			_ = connection.Close()
		}
	}
}

// replaceStalled takes the unit of the connection that has been stalled longest, if there is one.
func (l limitingListener) replaceStalled() (isAcquired bool) {
	ctx, cancel := context.WithTimeout(context.Background(), evictionTimeout)
	defer cancel()
	return l.stalled.EvictOldest() && l.connections.Acquire(ctx, 1) == nil
}

// refuseConnection responds after the start of a request, because clients discard a response that precedes it.
// It then discards the rest, whose unread bytes would reset the connection.
func refuseConnection(connection net.Conn) {
	timer := time.AfterFunc(refusalTimeout, func() { _ = unwrapConnection(connection).Conn.Close() })
	defer timer.Stop()
	defer connection.Close()
	start := make([]byte, len(headPrefix))
	if _, err := io.ReadFull(connection, start); err != nil {
		return
	}
	body := s3err.GetAPIError(s3err.ErrSlowDown).XMLBody(utils.NewS3RequestID(), utils.NewS3HostID())
	bodyBytes := len(body)
	if string(start) == headPrefix {
		body = nil
	}
	fmt.Fprintf(connection, "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Type: application/xml\r\n"+
		"Content-Length: %d\r\n\r\n%s", bodyBytes, body)
	_, _ = io.Copy(io.Discard, connection)
}
