package rpc

import (
	"cmp"
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/buffer"
)

// session is an authenticated TLS connection and the socket below it.
type session struct {
	tls    *tls.Conn
	socket *socket
	// formatVersion is the highest one that both processes support.
	formatVersion clustermap.FormatVersion
}

// receiver consumes the input of a connection, on its reading goroutine.
type receiver interface {
	handleMessage(incoming message) error
	// handleProgress reports that part of a large message has arrived, transferTime after the previous part.
	handleProgress(transferTime time.Duration)
}

// connection sends and receives messages. It queues them until a session is attached.
//
// It has no writing goroutine. The sender encrypts and writes one batch itself without blocking,
// and starts a goroutine only if the socket is full or the queue is still not empty.
type connection struct {
	transport *Transport
	isClosed  atomic.Bool // set under mutex
	// progressAt is when the latest part of an incomplete large message arrived, or 0. Only the reading goroutine uses it.
	progressAt instant

	mutex      sync.Mutex // never held during a system call that moves bytes
	session    *session   // set once
	queue      sendQueue
	isFlushing bool // one goroutine owns the socket's write side and will empty the queue
	closeErr   error
}

func newConnection(transport *Transport) *connection {
	return &connection{transport: transport, queue: sendQueue{buffers: &transport.buffers}}
}

func (connection *connection) attachSession(established *session) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.session = established
}

// enqueueMessage adds a message that one of the flush methods will send. It takes over body, also if it fails.
func (connection *connection) enqueueMessage(messageHeader header, body *buffer.Vector) error {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.closeErr != nil {
		connection.transport.buffers.putVector(body)
		return nil // the owner fails every call of a closed connection
	}
	return connection.queue.push(messageHeader, body)
}

// enqueueControl adds a frame without a body. A full queue drops it: the peer is not reading.
func (connection *connection) enqueueControl(control header) {
	_ = connection.enqueueMessage(control, connection.transport.buffers.getVector())
}

// dropMessage discards the unsent part of a large message.
func (connection *connection) dropMessage(callID uint64) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.queue.cancel(callID)
}

// scheduleFlush sends what was just enqueued. isBurst predicts that more will follow as soon as the other
// runnable goroutines have run, and then they all share one write.
func (connection *connection) scheduleFlush(isBurst bool) {
	if isBurst {
		connection.flushAfterYield()
	} else {
		connection.flush()
	}
}

func (connection *connection) startFlushing() bool {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.isFlushing || connection.session == nil || connection.queue.isEmpty() {
		return false
	}
	connection.isFlushing = true
	return true
}

// continueFlushing gives up the write side if the queue is empty.
func (connection *connection) continueFlushing() bool {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.isFlushing = !connection.queue.isEmpty()
	return connection.isFlushing
}

// flush sends the queue without blocking.
func (connection *connection) flush() {
	if !connection.startFlushing() {
		return
	}
	batch := connection.encryptBatch()
	remainder, err := connection.session.socket.tryWrite(batch)
	if err != nil {
		_ = connection.close(err)
		return
	}
	if len(remainder) > 0 {
		connection.transport.startGoroutine(func() {
			connection.writeRemainder(batch, remainder)
			connection.drain()
		})
		return
	}
	connection.transport.buffers.put(batch)
	if connection.continueFlushing() {
		connection.transport.startGoroutine(connection.drain)
	}
}

func (connection *connection) flushAfterYield() {
	if connection.startFlushing() {
		connection.transport.startGoroutine(func() {
			runtime.Gosched()
			connection.drain()
		})
	}
}

// drain empties the queue with blocking writes. The caller owns the write side.
func (connection *connection) drain() {
	for connection.continueFlushing() {
		batch := connection.encryptBatch()
		remainder, err := connection.session.socket.tryWrite(batch)
		if err != nil {
			_ = connection.close(err)
			return
		}
		connection.writeRemainder(batch, remainder)
	}
}

func (connection *connection) writeRemainder(batch, remainder []byte) {
	var err error
	if len(remainder) > 0 {
		_, err = connection.session.socket.writeAll(remainder)
	}
	connection.transport.buffers.put(batch)
	if err == nil && len(batch) >= batchBytes {
		err = connection.transport.yielder.yield()
	}
	if err != nil {
		_ = connection.close(err)
	}
}

// encryptBatch reads the senders' bodies under the mutex, so none is read after cancel or close.
func (connection *connection) encryptBatch() []byte {
	connection.mutex.Lock()
	err := connection.queue.writeBatch(connection.session.tls)
	connection.mutex.Unlock()
	if err != nil {
		_ = connection.close(err)
	}
	return connection.session.socket.takeOutput()
}

// close drops the queue and stops receive. It returns the cause of the first call.
func (connection *connection) close(cause error) error {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.closeErr == nil {
		connection.closeErr = cause
		connection.isClosed.Store(true)
		connection.queue = sendQueue{}
		if connection.session != nil {
			connection.session.socket.interrupt()
		}
	}
	return connection.closeErr
}

// receiveMessages passes messages to target until the connection ends, closes the socket and returns the cause.
func (connection *connection) receiveMessages(target receiver, admitRequest func(*message) bool) error {
	input := decoder{bodies: &connection.transport.buffers.bodies, admitRequest: admitRequest}
	defer input.releaseBudgets()
	err := connection.session.socket.runReadLoop(func() error { return connection.decodeAvailable(&input, target) })
	err = connection.close(err)
	_ = connection.session.socket.Close() // err already explains the end of the connection
	return err
}

func (connection *connection) decodeAvailable(input *decoder, target receiver) error {
	for !connection.isClosed.Load() {
		inputCount := connection.session.socket.inputCount
		byteCount, readErr := connection.session.tls.Read(input.getBuffer())
		if byteCount == 0 {
			// On a very slow link, one TLS record takes longer than a call's timeout.
			if connection.session.socket.inputCount != inputCount {
				connection.reportProgress(true, target)
			}
			return readErr
		}
		incoming, isComplete, err := input.advance(byteCount)
		connection.reportProgress(input.isReadingLargeMessage(), target)
		if isComplete {
			err = target.handleMessage(incoming)
		}
		if err != nil {
			return err
		}
	}
	return ErrClosed
}

func (connection *connection) reportProgress(isIncomplete bool, target receiver) {
	if !isIncomplete && connection.progressAt == 0 {
		return
	}
	now := connection.transport.readClock()
	target.handleProgress(now - cmp.Or(connection.progressAt, now))
	if connection.progressAt = 0; isIncomplete {
		connection.progressAt = now
	}
}
