// Package httpserver is the HTTP/1.1 connection layer of the video API.
//
// A plain GET or HEAD below one path prefix is parsed in place, with no allocation, and a small
// cached response is one system call. Every other request is parsed by net/http. Both
// kinds share one connection loop and one response writer. journal/hot-serving.md has the
// measurements against the servers of net/http and fasthttp.
//
// Invariants:
//   - The fast parser accepts only requests that net/http accepts, with the same meaning and length.
//   - A connection is reused only after its request body was read to an unambiguous end.
//   - Every wait for a client has a deadline or is in the stalledList, and every refusal is a problem document.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	// shutdownInterval is the time for which Shutdown still serves a request that was already in
	// flight on an idle connection.
	shutdownInterval = 100 * time.Millisecond
	scanInterval     = time.Second
)

// Timeouts bound the time for which a client can hold a resource without progress.
type Timeouts struct {
	Header   time.Duration // for a request header, and for the first byte of a connection; default 10 s
	Idle     time.Duration // between requests; default 2 min, above that of common clients and proxies
	Transfer time.Duration // without progress, after which a request body fails and a response can be evicted; default 30 s
	Linger   time.Duration // for input after an early response, after which its connection can be evicted; default 5 s
	Stall    time.Duration // until WriteChunk returns ErrStalled; default 200 ms
}

// Options configure a Server. Only Timeouts, CommonHeader, IsHotRead, AdmitConnection, TLSConfig, Loops and
// ServeReadOnLoop may be zero.
type Options struct {
	// ReadPrefix is the path prefix, ending in a slash, of the requests that go to ServeRead.
	ReadPrefix string
	// PrivatePrefix is an optional second such prefix, which sets ReadRequest.IsPrivate.
	PrivatePrefix string
	// HealthPath is one more path whose GET and HEAD go to ServeRead. Load balancers probe it most
	// when the node is busiest.
	HealthPath string
	// ServeRead writes one response with its Content-Length. An error closes the connection.
	// Its context also ends if the client leaves while it waits.
	ServeRead func(ctx context.Context, request *ReadRequest, writer *ResponseWriter) error
	// ServeReadOnLoop sees a read first, and must not block.
	ServeReadOnLoop func(loop *eventloop.Loop, request *ReadRequest, writer *ResponseWriter) ReadOutcome
	// ServeShortPost, if not nil, sees a POST of ShortPostPath first, if that has arrived whole. It runs on a loop, and must not
	// block. It writes a whole response with at most one WriteChunk, or nothing, which passes the request to Handler.
	ServeShortPost func(post ShortPost, writer *ResponseWriter) (isAnswered bool)
	ShortPostPath  string
	// Cache, if not nil, is where ServeReadOnLoop will look for chunks. The Server only prefetches from it.
	Cache *cache.Cache
	// Loops need sockets, and must outlive Shutdown. By default the Server has one loop of its own.
	Loops *eventloop.Group
	// Handler serves all other requests. Its response is buffered, and it must not read the request
	// body after it returns. The contexts of both handlers end when Shutdown aborts them.
	Handler http.Handler
	// IsHotRead reports whether to serve a request although its connection exceeds MaxConnections. It may block briefly.
	IsHotRead func(request *http.Request) bool
	// AdmitConnection reports whether to serve one more connection now. Until it does, the listener accepts no other.
	// isLimited says that later connections may have to wait.
	AdmitConnection func() (isAdmitted, isLimited bool)
	// CommonHeader is part of every response.
	CommonHeader http.Header
	// OnRefusal is called for each error response that no handler produced. request is nil if it is invalid or unread.
	OnRefusal      func(status int, request *http.Request)
	MaxConnections int
	Timeouts       Timeouts
	TLSConfig      *tls.Config
	Logger         *slog.Logger
}

// Server serves HTTP/1.1 and HTTP/1.0.
type Server struct {
	options         Options
	startedAt       time.Time
	ctx             context.Context
	abort           context.CancelFunc
	commonFields    atomic.Pointer[commonFields]
	isShuttingDown  atomic.Bool      // set under mutex
	loops           *eventloop.Group // set under mutex by the first Serve
	openConnections sync.WaitGroup
	stalled         httputil.StalledList
	buffers         buffer.Pool
	batchBudget     *semaphore.Weighted // of batchBudgetBytes
	handshakes      workers.Pool        // A handshake would grow the stack of a new goroutine several times.
	startScans      sync.Once
	slowReadSeenAt  atomic.Pointer[time.Time]

	mutex        sync.Mutex
	listeners    []net.Listener
	connections  map[*connection]struct{}
	refusedCount int // members of connections that exceed MaxConnections
	idle         idleQueue
}

// New returns a Server that is ready to Serve.
func New(options Options) *Server {
	options.Timeouts = Timeouts{
		Header:   cmp.Or(options.Timeouts.Header, 10*time.Second),
		Idle:     cmp.Or(options.Timeouts.Idle, 2*time.Minute),
		Transfer: cmp.Or(options.Timeouts.Transfer, 30*time.Second),
		Linger:   cmp.Or(options.Timeouts.Linger, 5*time.Second),
		Stall:    cmp.Or(options.Timeouts.Stall, 200*time.Millisecond),
	}
	if options.TLSConfig != nil {
		options.TLSConfig = options.TLSConfig.Clone()
		options.TLSConfig.NextProtos = []string{"http/1.1", "http/1.0"}
		options.TLSConfig.DynamicRecordSizingDisabled = true // Small first records only help a browser to render a page.
	}
	server := &Server{options: options, startedAt: time.Now(), connections: map[*connection]struct{}{}}
	server.batchBudget = semaphore.NewWeighted(batchBudgetBytes)
	server.ctx, server.abort = context.WithCancel(context.Background())
	return server
}

// scanConnections follows what the clients have done meanwhile. A scan costs a request neither a goroutine nor a timer.
func (server *Server) scanConnections() {
	server.mutex.Lock()
	connections := slices.Collect(maps.Keys(server.connections))
	server.mutex.Unlock()
	for _, open := range connections {
		open.scanHandler()
		open.scanIdleDeadline()
		open.socket.pages.releaseAcknowledged(open.accepted)
	}
}

func (server *Server) removeConnection(removed *connection) {
	defer server.openConnections.Done()
	server.mutex.Lock()
	defer server.mutex.Unlock()
	delete(server.connections, removed)
	if removed.isRefused {
		server.refusedCount--
	}
	if len(server.idle.entries) > len(server.connections) {
		server.idle.entries = nil // It would retain the buffers of closed connections.
	}
}

// GetConnectionCount returns the number of connections that count toward MaxConnections.
func (server *Server) GetConnectionCount() int {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return len(server.connections) - server.refusedCount
}

// GetStalledCount returns the number of connections that only wait for their client, and can be evicted.
func (server *Server) GetStalledCount() int {
	return server.stalled.CountEntries()
}

// Shutdown stops accepting connections, answers the requests in progress with "Connection: close",
// and closes idle and stalled connections. If ctx ends first, it aborts the rest and returns the error of ctx.
// No handler is running once it returns.
func (server *Server) Shutdown(ctx context.Context) error {
	server.closeListeners()
	defer server.abort()
	defer server.handshakes.Close()
	if server.loops != nil && server.options.Loops == nil {
		defer server.loops.Close()
	}
	finished := make(chan struct{})
	go func() {
		server.openConnections.Wait()
		close(finished)
	}()
	ticker := time.NewTicker(shutdownInterval)
	defer ticker.Stop()
	for {
		select {
		case <-finished:
			return nil
		case <-ticker.C:
			server.closeConnections((*connection).tryMarkClosed)
			server.stalled.EvictAll()
		case <-ctx.Done():
			server.abort()
			server.closeConnections(func(*connection) bool { return true })
			<-finished
			return fmt.Errorf("shut down HTTP server: %w", ctx.Err())
		}
	}
}

func (server *Server) closeListeners() {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.isShuttingDown.Store(true)
	for _, listener := range server.listeners {
		_ = listener.Close()
	}
}

func (server *Server) closeConnections(shouldClose func(*connection) bool) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for open := range server.connections {
		if shouldClose(open) {
			_ = open.accepted.Close()
		}
	}
}
