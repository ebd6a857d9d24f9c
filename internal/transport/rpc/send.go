package rpc

import "github.com/coralreel/coralreel/internal/platform/eventloop"

// A connection has no writing goroutine. Whoever sets isWriting encrypts one batch and writes it without blocking.
// What the kernel does not take waits for the socket's next event.
//
// isScheduled only says that a loop or a job will write. It owns nothing, so a ping leaves even if that loop is busy.

// canWriteLocked reports whether writeBatch would make progress.
func (connection *connection) canWriteLocked() bool {
	return connection.session != nil && !connection.isWriting && connection.closeErr == nil &&
		(len(connection.unsent) > 0 || !connection.queue.isEmpty()) && connection.session.socket.IsWritable()
}

// scheduleFlush sends what is enqueued. loop is the caller's, or nil.
//
// The messages of one turn share a write. Those of another goroutine join them if they are small and the connection's
// loop is in a turn. Otherwise that goroutine writes, which costs less than waking the loop.
func (connection *connection) scheduleFlush(loop *eventloop.Loop) {
	connection.mutex.Lock()
	canWrite, hasLargeMessage := connection.canWriteLocked(), len(connection.queue.large) > 0
	connection.mutex.Unlock()
	switch {
	case !canWrite:
	case loop != nil:
		if !connection.isScheduled.Swap(true) {
			loop.Defer((*flushTask)(connection))
		}
	case !hasLargeMessage && connection.session.socket.GetLoop().IsInTurn():
		connection.postFlush()
	default:
		connection.flush()
	}
}

// flush writes one batch now, and leaves the rest to the connection's loop. The caller is not a loop.
func (connection *connection) flush() {
	if connection.writeBatch() {
		connection.postFlush()
	}
}

func (connection *connection) postFlush() {
	if !connection.isScheduled.Swap(true) {
		connection.session.socket.GetLoop().Post((*flushJob)(connection))
	}
}

// flushTask runs in the write phase of a turn.
type flushTask connection

func (task *flushTask) RunOnLoop(loop *eventloop.Loop) {
	task.mutex.Lock()
	sizeBytes := len(task.queue.smallFrames) + task.queue.largeBytes
	if !task.isWriting {
		sizeBytes += len(task.unsent)
	}
	task.mutex.Unlock()
	if sizeBytes > eventloop.MaxInlineBytes {
		loop.StartJob((*flushJob)(task), eventloop.JobBytes)
		return
	}
	task.isScheduled.Store(false)
	if (*connection)(task).writeBatch() {
		(*connection)(task).postFlush()
	}
}

// flushJob writes one slice.
type flushJob connection

func (job *flushJob) RunOffLoop() {
	for range sliceBytes / batchBytes {
		if !(*connection)(job).writeBatch() {
			return
		}
	}
}

func (job *flushJob) RunOnLoop(loop *eventloop.Loop) {
	job.isScheduled.Store(false)
	(*connection)(job).scheduleFlush(loop)
}

// writeBatch makes at most one system call, and reports whether the caller must arrange for another.
func (connection *connection) writeBatch() (canWriteMore bool) {
	isStarted, err := connection.startBatch()
	if !isStarted {
		return false
	}
	if err == nil {
		err = connection.sendUnsent()
	}
	if err != nil {
		_ = connection.close(err)
	}
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.isWriting = false
	return connection.canWriteLocked()
}

// startBatch sets isWriting and fills unsent. It reads the senders' bodies under the mutex, so none is read after
// cancel or close.
func (connection *connection) startBatch() (isStarted bool, err error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if !connection.canWriteLocked() {
		return false, nil
	}
	connection.isWriting = true
	if len(connection.unsent) == 0 {
		err = connection.queue.writeBatch(connection.session.tls)
		connection.batch = connection.session.socket.takeOutput()
		connection.unsent = connection.batch
	}
	return true, err
}

func (connection *connection) sendUnsent() error {
	socket := connection.session.socket
	byteCount, err := socket.Send(connection.unsent)
	socket.countSentBytes(byteCount)
	connection.unsent = connection.unsent[byteCount:]
	if len(connection.unsent) == 0 {
		socket.buffers.put(connection.batch)
		connection.batch = nil
		connection.unsent = nil
	}
	return err
}
