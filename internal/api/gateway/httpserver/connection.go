package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	// inputBufferBytes also bounds the header that the fast parser accepts.
	inputBufferBytes = 4 << 10
	// refusalDelay is how long the 503 of a new connection waits for its request. net/http's client discards an earlier response.
	refusalDelay = 2 * time.Second
)

const (
	stateIdle int32 = iota
	stateActive
	stateClosed // by the server, from stateIdle
)

// connection is one client connection. Only its loop or its job uses it (loop.go), except for the first group of
// fields and socket.pages.
type connection struct {
	server         *Server
	accepted       net.Conn
	state          atomic.Int32
	idleSince      atomic.Int64 // nanoseconds after Server.startedAt
	idleDeadline   atomic.Int64 // for the first byte of the next request, in the same unit
	needsIdleCheck atomic.Bool
	isRefused      bool
	stalledEntry   httputil.StalledEntry
	handler        handlerState
	readCtx        context.Context // of each ServeRead, and of each handlerGeneral
	cancelReads    context.CancelCauseFunc

	stream         net.Conn // accepted, or the layers above it
	input          inputReader
	reader         *bufio.Reader // buffers input
	hasUnreadInput bool
	isDiscardBrief bool // The handler has closed the connection, so its client is not waited for beyond Timeouts.Linger.
	isReadingBody  bool
	emptyLineBytes int // since the previous request

	isBusy      bool // The loop ignores the socket's events. Only the loop uses this field.
	headerBytes int  // of request or of an answered ShortPost, or 0 unless a fast parser has accepted the current request
	// interimTimer is set only while a read is suspended.
	interimTimer eventloop.Timer

	request ReadRequest
	writer  ResponseWriter
	socket  tcpSocket // zero unless accepted is a TCP connection
}

func newConnection(server *Server, accepted net.Conn, isRefused bool) *connection {
	if tcpConnection, isTCP := accepted.(*net.TCPConn); isTCP {
		accepted = eventloop.NewSocket(tcpConnection)
	}
	created := &connection{server: server, accepted: accepted, stream: accepted, isRefused: isRefused}
	created.stalledEntry.Connection = created
	created.readCtx, created.cancelReads = context.WithCancelCause(server.ctx)
	created.markIdle(server.options.Timeouts.Header)
	return created
}

// start runs on a goroutine of its own, because the TLS handshake blocks.
func (connection *connection) start() {
	connection.runBlocking(func() {
		connection.writer.err = connection.open()
		if connection.writer.err != nil {
			return
		}
		if connection.isRefused {
			connection.serveAboveLimit()
		}
		if connection.socket.connection == nil {
			connection.serveWithoutLoop()
		}
	})
	if !connection.writer.isClosing {
		connection.socket.connection.Attach(connection.server.loops, connection, eventloop.SocketClient)
	}
}

// serveWithoutLoop serves a connection that has no descriptor.
func (connection *connection) serveWithoutLoop() {
	for !connection.writer.isClosing {
		_ = connection.stream.SetReadDeadline(connection.getIdleDeadline())
		connection.writer.isClosing = connection.beginRequest() != nil
		connection.finishRequest()
	}
}

// runBlocking runs step, and then ends the connection if it is closing.
func (connection *connection) runBlocking(step func()) {
	connection.runHandler(step)
	if connection.writer.err != nil {
		connection.writer.isClosing = true
	}
	if connection.writer.isClosing {
		connection.closeStream()
		connection.releaseResources()
		connection.server.removeConnection(connection)
	}
}

func (connection *connection) runHandler(step func()) {
	defer connection.recoverHandler()
	step()
}

// recoverHandler is deferred, and makes a panic a failure of the connection.
func (connection *connection) recoverHandler() {
	cause := recover()
	if cause == nil {
		return
	}
	connection.writer.err = http.ErrAbortHandler
	if cause != any(http.ErrAbortHandler) {
		connection.server.options.Logger.Error("panic in HTTP handler", "cause", cause, "stack", string(debug.Stack()))
	}
}

func (connection *connection) releaseResources() {
	connection.handler.setKind(handlerUnwatched) // A handler may have panicked.
	_ = connection.accepted.Close()
	connection.cancelReads(nil)
	connection.socket.pages.releaseAcknowledged(connection.accepted)
	if sender, isTLS := connection.writer.sender.(*tlsSender); isTLS {
		sender.releaseBudget()
	}
}

// open builds the layers above the accepted connection.
func (connection *connection) open() error {
	options := &connection.server.options
	connection.writer.server, connection.writer.connection = connection.server, connection
	connection.input.beforeRead = connection.extendBodyDeadline
	connection.reader = bufio.NewReaderSize(&connection.input, inputBufferBytes)
	_ = connection.accepted.SetReadDeadline(time.Now().Add(options.Timeouts.Header))
	if tcpConnection, isTCP := connection.accepted.(*eventloop.Socket); isTCP {
		connection.socket.open(tcpConnection, &options.Timeouts)
		connection.input.source, connection.writer.sender = &connection.socket, &connection.socket
	} else {
		connection.input.source = connection.accepted
		connection.writer.sender = blockingSender{connection.accepted, options.Timeouts.Transfer}
	}
	if options.TLSConfig == nil {
		return nil
	}
	return connection.performHandshake()
}

func (connection *connection) performHandshake() error {
	sender := newTLSSender(connection.server, recordConn{
		Conn: connection.accepted, input: connection.input.source, output: connection.writer.sender,
		beforeRead: connection.extendBodyDeadline,
	})
	err := sender.stream.Handshake()
	if recordError, ok := errors.AsType[tls.RecordHeaderError](err); ok && recordError.Conn != nil {
		const detail = "this port serves HTTPS: use an https:// URL"
		connection.refuseRequest(nil, refusal{http.StatusBadRequest, detail, IsHeadRequest(recordError.RecordHeader[:])})
		return nil
	}
	connection.stream, connection.input.source, connection.writer.sender = sender.stream, sender.stream, sender
	return err
}

// beginRequest makes the connection active once a request is at the start of its input, and tries the fast parser.
func (connection *connection) beginRequest() error {
	buffered, err := connection.waitForInput()
	if err != nil {
		return err
	}
	if !connection.state.CompareAndSwap(stateIdle, stateActive) {
		return net.ErrClosed
	}
	connection.headerBytes = parseReadRequest(buffered, &connection.server.options, &connection.request)
	connection.recordArrival()
	return nil
}

func (connection *connection) recordArrival() {
	connection.request.ReceivedAt = time.Now()
	connection.writer.date = connection.request.ReceivedAt
}

// finishRequest does what remains of the current request, if there is one. It blocks.
func (connection *connection) finishRequest() {
	writer := &connection.writer
	switch {
	case writer.err != nil:
		return
	case writer.isStalled:
		writer.isStalled = false
		_ = writer.WaitWritable() // sets writer.err
		writer.flush()
	case writer.isClosing:
	case connection.headerBytes > 0:
		connection.serveRead()
	default:
		connection.serveGeneralRequest()
	}
	connection.endRequest()
}

func (connection *connection) endRequest() {
	_, _ = connection.reader.Discard(connection.headerBytes)
	connection.headerBytes = 0
	if !connection.writer.isClosing {
		connection.markIdle(connection.server.options.Timeouts.Idle)
	}
}

// waitForInput returns the buffered input, after any empty lines that precede a request. Those are
// limited to MaxHeaderBytes, because a client could otherwise occupy a loop with them.
func (connection *connection) waitForInput() ([]byte, error) {
	for ; connection.emptyLineBytes <= MaxHeaderBytes; connection.emptyLineBytes++ {
		first, err := connection.reader.Peek(1)
		if err != nil {
			return nil, err
		}
		if first[0] != '\r' && first[0] != '\n' {
			connection.emptyLineBytes = 0
			return connection.reader.Peek(connection.reader.Buffered())
		}
		_, _ = connection.reader.Discard(1)
	}
	connection.hasUnreadInput = true
	return nil, errHeaderTooLarge
}

// serveRead answers connection.request. After a failure, the bytes already written are still sent.
func (connection *connection) serveRead() {
	server, writer := connection.server, &connection.writer
	connection.handler.setKind(handlerRead)
	if address, isTCP := connection.accepted.RemoteAddr().(*net.TCPAddr); isTCP {
		connection.request.ClientAddress = address.AddrPort().Addr()
	}
	if err := server.options.ServeRead(connection.readCtx, &connection.request, writer); err != nil {
		writer.isClosing = true
	}
	writer.flush()
	connection.handler.setKind(handlerUnwatched)
}

func (connection *connection) getIdleDeadline() time.Time {
	return connection.server.startedAt.Add(time.Duration(connection.idleDeadline.Load()))
}

// markIdle starts the timeout for the next request.
func (connection *connection) markIdle(timeout time.Duration) {
	uptime := time.Since(connection.server.startedAt) // Unlike time.Now, it reads only the monotonic clock.
	connection.idleSince.Store(int64(uptime))
	connection.idleDeadline.Store(int64(uptime + timeout))
	connection.state.Store(stateIdle)
}

// tryMarkClosed succeeds for an idle connection, which then starts no further request.
func (connection *connection) tryMarkClosed() bool {
	return connection.state.CompareAndSwap(stateIdle, stateClosed)
}

// extendBodyDeadline precedes each read of the socket, so that any byte of a request body is progress,
// also within an HTTP chunk or a TLS record.
func (connection *connection) extendBodyDeadline() {
	if connection.isReadingBody {
		_ = connection.accepted.SetReadDeadline(time.Now().Add(connection.server.options.Timeouts.Transfer))
	}
}

var errHeaderTooLarge = errors.New("header is too large")

// inputReader records a header and limits its size.
type inputReader struct {
	source     io.Reader
	beforeRead func()
	isLimited  bool
	header     []byte // all input since the start of the request, while isLimited
	headerErr  error  // the cause of a truncated header, which net/http can report as a syntax error
}

func (input *inputReader) Read(buffer []byte) (byteCount int, err error) {
	switch {
	case !input.isLimited:
		input.beforeRead()
		return input.source.Read(buffer)
	case len(input.header) == MaxHeaderBytes:
		err = errHeaderTooLarge
	default:
		byteCount, err = input.source.Read(buffer[:min(len(buffer), MaxHeaderBytes-len(input.header))])
		input.header = append(input.header, buffer[:byteCount]...)
	}
	input.headerErr = err
	return byteCount, err
}
