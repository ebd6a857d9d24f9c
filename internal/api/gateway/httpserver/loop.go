package httpserver

import (
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// Between requests a TCP connection has no goroutine: an event loop watches it. The loop parses each request, and offers
// a plain read to Options.ServeReadOnLoop. Everything that can wait, for the backend or for the client, runs as a job,
// which returns the connection to the loop afterwards.

const (
	// MaxLoopBodyBytes bounds a response of Options.ServeReadOnLoop, and so the copy that a stalled client holds.
	MaxLoopBodyBytes = 32 << 10
	// maxPipelinedCount bounds the requests of one connection in one turn.
	maxPipelinedCount = 16
	// A client that has closed its side has given up, and its request is not read, if it has waited for
	// minAbandonedQueueTime and minFloodCount others wait too. Otherwise it may only have half-closed.
	minFloodCount         = 64
	minAbandonedQueueTime = time.Second
)

// ReadOutcome is what Options.ServeReadOnLoop has done with a request.
type ReadOutcome uint8

const (
	// ReadDeclined has written nothing, and passes the request to Options.ServeRead.
	ReadDeclined ReadOutcome = iota
	// ReadAnswered has written a whole response, with at most one WriteChunk.
	ReadAnswered
	// ReadSuspended has written nothing, and calls ResumeRead within a few seconds. Nothing cancels it.
	ReadSuspended
)

// HandleSocket implements eventloop.SocketHandler.
func (connection *connection) HandleSocket(loop *eventloop.Loop) {
	if connection.isBusy {
		return
	}
	connection.isBusy = true
	connection.socket.isOnLoop = true
	if loop.GetQueueTime() >= minAbandonedQueueTime && loop.CountReadyClients() >= minFloodCount && connection.socket.connection.HasHangUp() {
		connection.writer.isClosing = true
		connection.applyOutcome(loop, ReadDeclined)
		return
	}
	for range maxPipelinedCount {
		err := connection.beginRequest()
		if errors.Is(err, eventloop.ErrWouldBlock) && !connection.hasIdleTimedOut() {
			connection.isBusy = false
			connection.socket.connection.Watch()
			return
		}
		connection.writer.isClosing = err != nil
		outcome := ReadDeclined
		if err == nil {
			outcome = connection.serveOnLoop(loop)
		}
		if !connection.applyOutcome(loop, outcome) {
			return
		}
	}
	loop.Post(connection)
}

func (connection *connection) serveOnLoop(loop *eventloop.Loop) ReadOutcome {
	serve := connection.server.options.ServeReadOnLoop
	connection.request.QueueTime = loop.GetQueueTime()
	defer connection.recoverHandler()
	if connection.headerBytes == 0 {
		return connection.servePostOnLoop()
	}
	if serve == nil {
		return ReadDeclined
	}
	return serve(loop, &connection.request, &connection.writer)
}

// applyOutcome reports whether the connection is ready for its next request.
func (connection *connection) applyOutcome(loop *eventloop.Loop, outcome ReadOutcome) (isReady bool) {
	writer := &connection.writer
	if len(writer.text) > 0 && !writer.isStalled && writer.err == nil {
		_, _ = writer.WriteChunk(cache.Chunk{}, 0, 0) // sets writer.err
	}
	switch {
	case outcome == ReadSuspended:
		connection.scheduleInterimOnLoop(loop)
	case outcome == ReadDeclined || writer.isStalled || writer.isClosing || writer.err != nil:
		connection.socket.isOnLoop = false
		loop.StartJob(connection, eventloop.JobLong)
	default:
		connection.endRequest()
		return true
	}
	return false
}

// ResumeRead follows ReadSuspended, in a later step of the same loop. respond writes the response.
func (writer *ResponseWriter) ResumeRead(loop *eventloop.Loop, respond func()) {
	connection := writer.connection
	loop.StopTimer(&connection.interimTimer)
	connection.runHandler(respond)
	if connection.applyOutcome(loop, ReadAnswered) {
		connection.RunOnLoop(loop)
	}
}

// RunOffLoop implements eventloop.Job.
func (connection *connection) RunOffLoop() { connection.runBlocking(connection.finishRequest) }

// RunOnLoop continues with the next request. A connection that has ended stays busy, and so ignores its events.
func (connection *connection) RunOnLoop(loop *eventloop.Loop) {
	connection.isBusy = connection.writer.isClosing
	connection.HandleSocket(loop)
}

// scanIdleDeadline asks the loop to check the deadline, because only the loop can tell that no request has arrived.
func (connection *connection) scanIdleDeadline() {
	socket, isTCP := connection.accepted.(*eventloop.Socket)
	if isTCP && connection.state.Load() == stateIdle && connection.isPastIdleDeadline() {
		connection.needsIdleCheck.Store(true)
		socket.NotifyHandler()
	}
}

func (connection *connection) hasIdleTimedOut() bool {
	return connection.needsIdleCheck.Load() && connection.needsIdleCheck.Swap(false) && connection.isPastIdleDeadline()
}

func (connection *connection) isPastIdleDeadline() bool {
	return time.Until(connection.getIdleDeadline()) <= 0
}
