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
)

const (
	// inputBufferBytes also bounds the header that the fast parser accepts.
	inputBufferBytes = 4 << 10
	// idleDeadlineSlack is the fraction of Timeouts.Idle by which the read deadline may be stale.
	// A busy connection therefore changes its timer every few seconds, not for every request.
	idleDeadlineSlack = 16
	// refusalDelay is how long the 503 of a new connection waits for its request. net/http's client discards an earlier response.
	refusalDelay = 2 * time.Second
)

const (
	stateIdle int32 = iota
	stateActive
	stateClosed // by the server, from stateIdle
)

// connection is one client connection. Only its own goroutine uses it, except for the first group of fields and socket.pages.
type connection struct {
	server       *Server
	accepted     net.Conn
	state        atomic.Int32
	idleSince    atomic.Int64 // nanoseconds after Server.startedAt
	isRefused    bool
	stalledEntry stalledEntry
	handler      handlerState
	readCtx      context.Context // of each ServeRead, and of each handlerGeneral
	cancelReads  context.CancelCauseFunc

	stream         net.Conn // accepted, or the layers above it
	input          inputReader
	reader         *bufio.Reader // buffers input
	idleDeadlineAt time.Time     // when the idle deadline was set; zero if another deadline replaced it
	hasUnreadInput bool
	isReadingBody  bool
	emptyLineBytes int // since the previous request

	request ReadRequest
	writer  ResponseWriter
	socket  tcpSocket // zero unless accepted is a TCP connection
}

func newConnection(server *Server, accepted net.Conn, isRefused bool) *connection {
	created := &connection{server: server, accepted: accepted, stream: accepted, isRefused: isRefused}
	created.stalledEntry.accepted = accepted
	created.readCtx, created.cancelReads = context.WithCancelCause(server.ctx)
	created.idleSince.Store(int64(time.Since(server.startedAt)))
	return created
}

func (connection *connection) run() {
	defer connection.releaseResources()
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			connection.server.options.Logger.Error("panic in HTTP handler", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	if connection.open() != nil {
		return
	}
	if connection.isRefused {
		connection.serveAboveLimit()
	}
	for !connection.writer.isClosing {
		connection.serveRequests()
	}
	connection.closeStream()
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
	if tcpConnection, isTCP := connection.accepted.(*net.TCPConn); isTCP {
		if err := connection.socket.open(tcpConnection, &options.Timeouts); err != nil {
			return err
		}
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
		connection.refuseRequest(http.StatusBadRequest, "this port serves HTTPS: use an https:// URL")
		return nil
	}
	connection.stream, connection.input.source, connection.writer.sender = sender.stream, sender.stream, sender
	return err
}

// serveRequests answers any number of plain reads and then one other request, or marks the connection as closing.
func (connection *connection) serveRequests() {
	if connection.socket.connection == nil {
		connection.servePlainReads()
	} else if connection.socket.runReadLoop(connection.servePlainReads) != nil {
		connection.writer.isClosing = true
	}
	if !connection.writer.isClosing {
		connection.serveGeneralRequest()
		connection.markIdle()
	}
}

// servePlainReads answers the requests that the fast parser accepts. It returns true if the input would
// block. Otherwise the connection is closing, or is active with another request at the start of its input.
func (connection *connection) servePlainReads() (wouldBlock bool) {
	for !connection.writer.isClosing {
		buffered, err := connection.waitForInput()
		if errors.Is(err, errWouldBlock) {
			return true
		}
		if err != nil || !connection.state.CompareAndSwap(stateIdle, stateActive) {
			connection.writer.isClosing = true
			return false
		}
		headerBytes := parseReadRequest(buffered, &connection.server.options, &connection.request)
		if headerBytes == 0 {
			return false
		}
		connection.serveRead()
		_, _ = connection.reader.Discard(headerBytes)
		connection.markIdle()
	}
	return false
}

// waitForInput returns the buffered input, after any empty lines that precede a request. Those are
// limited to MaxHeaderBytes, because runReadLoop sees a deadline or a Close only once its input is drained.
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
	connection.request.ReceivedAt = time.Now()
	writer.date = connection.request.ReceivedAt
	connection.handler.setKind(handlerRead)
	if err := server.options.ServeRead(connection.readCtx, &connection.request, writer); err != nil {
		writer.isClosing = true
	}
	writer.flush()
	connection.handler.setKind(handlerUnwatched)
}

func (connection *connection) markIdle() {
	if connection.writer.isClosing {
		return
	}
	timeout, startedAt := connection.server.options.Timeouts.Idle, connection.server.startedAt
	uptime := time.Since(startedAt) // Unlike time.Now, it reads only the monotonic clock.
	connection.idleSince.Store(int64(uptime))
	if now := startedAt.Add(uptime); connection.idleDeadlineAt.IsZero() || now.Sub(connection.idleDeadlineAt) > timeout/idleDeadlineSlack {
		connection.idleDeadlineAt = now
		_ = connection.stream.SetReadDeadline(connection.idleDeadlineAt.Add(timeout))
	}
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
