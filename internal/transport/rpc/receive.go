package rpc

import (
	"cmp"
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// receiver consumes the input of a connection. loop is nil in a job.
type receiver interface {
	handleMessage(loop *eventloop.Loop, incoming message) error
	// handleProgress reports that part of a large message has arrived, transferTime after the previous part.
	handleProgress(loop *eventloop.Loop, transferTime time.Duration)
	// handleEnd is the last call.
	handleEnd(cause error)
}

// HandleSocket implements eventloop.SocketHandler. Small messages are handled on the loop, and large ones in a job.
func (connection *connection) HandleSocket(loop *eventloop.Loop) {
	connection.scheduleFlush(loop)
	if connection.isInJob || connection.hasEnded || !connection.session.socket.IsReadable() {
		return
	}
	connection.receiveSlice(loop, eventloop.MaxInlineBytes)
	connection.finishSlice(loop)
}

// receiveJob reads one slice.
type receiveJob connection

func (job *receiveJob) RunOffLoop() { (*connection)(job).receiveSlice(nil, sliceBytes) }

func (job *receiveJob) RunOnLoop(loop *eventloop.Loop) {
	job.isInJob = false
	if errors.Is(job.receiveErr, eventloop.ErrWouldBlock) && job.session.socket.IsReadable() {
		(*connection)(job).HandleSocket(loop) // for an event during the job
		return
	}
	(*connection)(job).finishSlice(loop)
}

func (connection *connection) finishSlice(loop *eventloop.Loop) {
	switch err := connection.receiveErr; {
	case err == nil:
		connection.isInJob = true
		loop.StartByteJob((*receiveJob)(connection), max(connection.inputClass, workclass.Hot))
	case errors.Is(err, eventloop.ErrWouldBlock):
		connection.session.socket.Watch()
	default:
		connection.hasEnded = true
		connection.input.releaseBudgets()
		connection.receiver.handleEnd(connection.close(err))
		connection.transport.metrics.connections.Dec()
		connection.transport.activities.Done()
	}
}

// receiveSlice sets receiveErr, which is nil if input may remain.
func (connection *connection) receiveSlice(loop *eventloop.Loop, maxBytes int) {
	connection.hasBufferedInput.Store(true)
	connection.session.socket.isStreaming = loop == nil
	connection.receiveErr = connection.decodeInput(loop, maxBytes)
	connection.hasBufferedInput.Store(connection.receiveErr == nil)
}

func (connection *connection) decodeInput(loop *eventloop.Loop, maxBytes int) error {
	input, socket := &connection.input, connection.session.socket
	for totalBytes := 0; totalBytes < maxBytes && (loop == nil || !input.isReadingMultipleFrames()); {
		if connection.isClosed.Load() {
			return ErrClosed
		}
		inputCount := socket.inputCount
		byteCount, readErr := connection.session.tls.Read(input.getBuffer())
		if byteCount == 0 {
			// On a very slow link, one TLS record takes longer than a call's timeout.
			if socket.inputCount != inputCount {
				connection.reportProgress(loop, true)
			}
			return readErr
		}
		totalBytes += byteCount
		incoming, isComplete, err := input.advance(byteCount)
		connection.reportProgress(loop, input.isReadingLargeMessage())
		if isComplete {
			err = connection.receiver.handleMessage(loop, incoming)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (connection *connection) reportProgress(loop *eventloop.Loop, isIncomplete bool) {
	if !isIncomplete && connection.progressAt == 0 {
		return
	}
	now := connection.transport.readClock()
	connection.receiver.handleProgress(loop, now-cmp.Or(connection.progressAt, now))
	connection.progressAt = 0
	if isIncomplete {
		connection.progressAt = now
	}
}

// hasUnreadInput reports whether bytes have arrived that this process has yet to handle.
func (connection *connection) hasUnreadInput() bool {
	return connection.session != nil && (connection.session.socket.hasUnreadInput() || connection.hasBufferedInput.Load())
}
