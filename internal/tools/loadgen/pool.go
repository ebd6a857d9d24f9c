package loadgen

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxIdleConnectionCount applies to all pools of a client together.
	maxIdleConnectionCount = 8192
	// One request in rotationInterval takes the connection that has been idle longest, so the server closes none.
	rotationInterval = 64
	dialTimeout      = 5 * time.Second
)

// connectionCounts is shared by the pools of a client.
type connectionCounts struct{ idleCount, dialCount atomic.Int64 }

// connectionPool holds keep-alive connections to one node.
//
// A request that finds no idle connection takes the next that is released or dialed, and the pool dials
// one at a time while any request waits. If each such request dialed, one short stall would start
// thousands of dials, whose cost would keep the generator stalled (journal/load-generator.md).
type connectionPool struct {
	host, address string
	dial          func(ctx context.Context, network, address string) (net.Conn, error)
	counts        *connectionCounts
	// If maxBusyCount is positive, no request waits: it dials, or fails if busyCount attempts are already in progress.
	maxBusyCount int64
	busyCount    atomic.Int64

	mutex           sync.Mutex
	idleConnections []net.Conn        // empty while any request waits
	waiters         []chan dialResult // oldest first; each buffers its one result
	acquiredCount   int
	isDialing       bool
	isClosed        bool
}

type dialResult struct {
	connection net.Conn
	err        error
}

func newConnectionPool(nodeURL string, counts *connectionCounts) (*connectionPool, error) {
	parsedURL, err := url.Parse(nodeURL)
	if err != nil || parsedURL.Host == "" || (parsedURL.Scheme != "http" && parsedURL.Scheme != "https") {
		return nil, fmt.Errorf("invalid url=%q: expected http://HOST:PORT or https://HOST:PORT", nodeURL)
	}
	pool := &connectionPool{
		host:    parsedURL.Host,
		address: net.JoinHostPort(parsedURL.Hostname(), cmp.Or(parsedURL.Port(), parsedURL.Scheme)),
		dial:    new(net.Dialer).DialContext,
		counts:  counts,
	}
	if parsedURL.Scheme == "https" {
		pool.dial = new(tls.Dialer).DialContext
	}
	return pool, nil
}

// acquireConnection fails at the deadline, or when a dial fails. ctx bounds a dial that it starts.
func (pool *connectionPool) acquireConnection(ctx context.Context, deadline time.Time) (net.Conn, error) {
	pool.mutex.Lock()
	if index := len(pool.idleConnections) - 1; index >= 0 {
		if pool.acquiredCount++; pool.acquiredCount%rotationInterval == 0 {
			index = 0
		}
		connection := pool.idleConnections[index]
		pool.idleConnections = slices.Delete(pool.idleConnections, index, index+1)
		pool.mutex.Unlock()
		pool.counts.idleCount.Add(-1)
		return connection, nil
	}
	if pool.maxBusyCount > 0 {
		pool.mutex.Unlock()
		return pool.dialOwnConnection(ctx, deadline)
	}
	waiter := make(chan dialResult, 1)
	pool.waiters = append(pool.waiters, waiter)
	if !pool.isDialing {
		pool.isDialing = true
		go pool.dialWhileWaiting(ctx)
	}
	pool.mutex.Unlock()

	select {
	case result := <-waiter:
		return result.connection, result.err
	case <-time.After(time.Until(deadline)):
	}
	go func() { // every waiter gets a result, within dialTimeout of reaching the head of the queue
		if result := <-waiter; result.err == nil {
			pool.releaseConnection(result.connection, true)
		}
	}()
	return nil, fmt.Errorf("connect to address=%s: %w", pool.address, os.ErrDeadlineExceeded)
}

// dialWhileWaiting fails all waiters when a dial fails.
func (pool *connectionPool) dialWhileWaiting(ctx context.Context) {
	for isDialing := true; isDialing; {
		dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
		pool.counts.dialCount.Add(1)
		connection, err := pool.dial(dialContext, "tcp", pool.address)
		cancel()
		if err == nil {
			pool.releaseConnection(connection, true)
		}
		pool.mutex.Lock()
		if err != nil {
			for _, waiter := range pool.waiters {
				waiter <- dialResult{err: err}
			}
			pool.waiters = nil
		}
		isDialing = len(pool.waiters) > 0
		pool.isDialing = isDialing
		pool.mutex.Unlock()
	}
}

func (pool *connectionPool) releaseConnection(connection net.Conn, isReusable bool) {
	if !isReusable || !pool.keepConnection(connection) {
		_ = connection.Close()
	}
}

func (pool *connectionPool) keepConnection(connection net.Conn) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	switch {
	case len(pool.waiters) > 0:
		pool.waiters[0] <- dialResult{connection: connection}
		pool.waiters = pool.waiters[1:]
	case pool.isClosed || (len(pool.idleConnections) > 0 && pool.counts.idleCount.Load() >= maxIdleConnectionCount):
		return false
	default:
		pool.idleConnections = append(pool.idleConnections, connection)
		pool.counts.idleCount.Add(1)
	}
	return true
}

// closeIdleConnections empties the pool; with isFinal it stays empty.
func (pool *connectionPool) closeIdleConnections(isFinal bool) {
	pool.mutex.Lock()
	connections := pool.idleConnections
	pool.idleConnections, pool.isClosed = nil, pool.isClosed || isFinal
	pool.mutex.Unlock()
	pool.counts.idleCount.Add(-int64(len(connections)))
	for _, connection := range connections {
		_ = connection.Close()
	}
}
