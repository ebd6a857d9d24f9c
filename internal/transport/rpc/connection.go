package rpc

import (
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
)

// session is an authenticated TLS connection and the socket below it.
type session struct {
	tls    *tls.Conn
	socket *socket
}

// receiver consumes the input of a connection, on its reading goroutine.
type receiver interface {
	handleMessage(incoming message) error
	// handleProgress reports that part of a large message has arrived.
	handleProgress()
}

// connection sends and receives messages. It queues them until a session is attached.
//
// It has no writing goroutine. The sender encrypts and writes one batch itself without blocking,
// and starts a goroutine only if the socket is full or the queue is still not empty.
type connection struct {
	transport *Transport
	// flushAt is the instant by which the queue must be sent, or 0 if no frame is delayed.
	flushAt   atomic.Int64
	isDelayed bool        // listed in transport.delayed, and guarded by its mutex
	isClosed  atomic.Bool // set under mutex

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

// enqueueMessage adds a message that one of the flush methods will send.
func (connection *connection) enqueueMessage(outgoing *message) error {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.closeErr != nil {
		return nil // the owner fails every call of a closed connection
	}
	return connection.queue.push(outgoing)
}

// enqueueControl adds a ping or a pong. A full queue drops it: the peer is not reading.
func (connection *connection) enqueueControl(control header) {
	_ = connection.enqueueMessage(&message{header: control})
}

func (connection *connection) cancel(callID uint64) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.queue.cancel(callID)
}

// scheduleFlush sends a message that was just enqueued, by deadline if that is not 0. isBurst predicts that more will follow as
// soon as other runnable goroutines have run.
func (connection *connection) scheduleFlush(outgoing *message, deadline instant, isBurst bool) {
	switch {
	case deadline > 0 && len(outgoing.body) <= maxSmallBytes:
		connection.transport.delayed.add(connection, deadline)
	case isBurst:
		connection.flushAfterYield()
	default:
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
	connection.flushAt.Store(0) // every delayed frame is small, and so leaves with this batch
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
func (connection *connection) receiveMessages(target receiver) error {
	var input decoder
	err := connection.session.socket.runReadLoop(func() error { return connection.decodeAvailable(&input, target) })
	err = connection.close(err)
	_ = connection.session.socket.Close() // err already explains the end of the connection
	return err
}

func (connection *connection) decodeAvailable(input *decoder, target receiver) error {
	for !connection.isClosed.Load() {
		byteCount, readErr := connection.session.tls.Read(input.getBuffer())
		if byteCount == 0 {
			return readErr
		}
		incoming, isComplete, err := input.advance(byteCount)
		if isComplete {
			err = target.handleMessage(incoming)
		} else if input.isReadingLargeMessage() {
			target.handleProgress()
		}
		if err != nil {
			return err
		}
	}
	return ErrClosed
}
