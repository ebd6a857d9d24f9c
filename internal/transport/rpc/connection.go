package rpc

import (
	"crypto/tls"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// session is an authenticated TLS connection and the socket below it.
type session struct {
	tls    *tls.Conn
	socket *socket
	// formatVersion is the highest one that both processes support.
	formatVersion clustermap.FormatVersion

	// The remaining fields are zero for an accepted connection.
	dialedAddress string
	dialedAt      instant
	incarnation   uint64 // of the server, from its first pong; guarded by the peer's mutex
}

// sliceBytes is what one job reads or writes before the jobs of other connections get their turn.
const sliceBytes = 1 << 20

// connection sends (send.go) and receives (receive.go) messages. It queues them until a session is attached.
// While it is idle or its socket is full, it has no goroutine and no timer.
type connection struct {
	transport   *Transport
	isClosed    atomic.Bool // set under mutex
	isScheduled atomic.Bool // a flushTask or a flushJob is pending

	// The read side belongs to the socket's loop, or to a receiveJob while isInJob.
	receiver          receiver
	input             decoder
	inputClass        workclass.Class // orders the receiveJob among other jobs
	receiveErr        error
	progressAt        instant // when the latest part of an incomplete large message arrived, or 0
	isInJob, hasEnded bool
	hasBufferedInput  atomic.Bool

	mutex     sync.Mutex // never held during a system call that moves bytes
	session   *session   // set once
	queue     sendQueue
	isWriting bool // the writer owns batch and unsent
	closeErr  error

	batch, unsent []byte // encrypted records, and their end that the kernel has not taken
}

func newConnection(transport *Transport) *connection {
	buffers := &transport.buffers
	return &connection{transport: transport, queue: sendQueue{buffers: buffers}, input: decoder{bodies: &buffers.bodies}}
}

// attachSession passes the input of established to target, unless Close has begun.
func (connection *connection) attachSession(established *session, target receiver) (isAttached bool) {
	transport := connection.transport
	if !transport.addActivity() {
		return false
	}
	transport.metrics.connections.Inc()
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.session = established
	connection.receiver = target
	if connection.closeErr != nil {
		_ = established.socket.Close()
	}
	established.socket.Attach(transport.loops, connection, eventloop.SocketPeer)
	return true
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

// close drops the queue and closes the socket, whose loop then calls handleEnd. It returns the cause of the first call.
func (connection *connection) close(cause error) error {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.closeErr == nil {
		connection.closeErr = cause
		connection.isClosed.Store(true)
		connection.queue = sendQueue{}
		if connection.session != nil {
			_ = connection.session.socket.Close() // cause explains the end of the connection
		}
	}
	return connection.closeErr
}
