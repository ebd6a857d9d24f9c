package netsim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	readBufferBytes = 256 << 10
	// A shorter read is copied, so that it does not pin a whole buffer while it waits.
	minUncopiedBytes = readBufferBytes / 4
	// A cut takes effect between writes, so this bounds the bytes that arrive after it.
	maxWriteBytes = 1 << 20
	// Per direction of a connection. During a cut all connections fill up at once.
	maxQueuedBytes         = 64 << 20
	maxQueuedBytesWhileCut = 1 << 20
	// On a limited link, the kernel would otherwise grow each receive buffer to seconds of traffic. It doubles
	// this value. A buffer of only one loopback segment (64 KiB) would advance once per 200 ms window probe.
	limitedSocketBufferBytes = 128 << 10
)

type readBuffer [readBufferBytes]byte

// segment is the result of one read: data, or the error that ended the stream.
type segment struct {
	dueTime time.Time
	data    []byte
	buffer  *readBuffer // backs data; nil if data is a copy
	err     error
}

// delayLine carries one direction of a connection. One goroutine runs receive, and one runs deliver.
type delayLine struct {
	link        *link
	buffers     *sync.Pool
	hasSegments wait.Trigger
	hasSpace    wait.Trigger

	mutex       sync.Mutex
	segments    []segment // only the last may have an error
	queuedBytes int
}

func (s *Simulator) newDelayLine(link *link) *delayLine {
	return &delayLine{link: link, buffers: &s.buffers, hasSegments: wait.NewTrigger(), hasSpace: wait.NewTrigger()}
}

// receive queues what source sends, until its stream or ctx ends.
func (line *delayLine) receive(ctx context.Context, source *net.TCPConn) {
	rawSource, err := source.SyscallConn()
	if err != nil {
		line.enqueue(segment{err: err})
		return
	}
	for hasLimitedBuffer := false; ; {
		if !hasLimitedBuffer && line.link.getBandwidth() != Unlimited {
			_ = source.SetReadBuffer(limitedSocketBufferBytes) // fails only if source is closed, which the read reports
			hasLimitedBuffer = true
		}
		for line.isFull() {
			if !line.hasSpace.WaitForRequest(ctx) {
				return
			}
		}
		next := line.readSegment(rawSource)
		departureTime := line.link.reserveDeparture(len(next.data))
		next.dueTime = departureTime.Add(line.link.delay)
		line.enqueue(next)
		if next.err != nil || !wait.Sleep(ctx, time.Until(departureTime)-maxQueueDelay) {
			return
		}
	}
}

func (line *delayLine) isFull() bool {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	return line.queuedBytes >= line.link.getWindowBytes()
}

// readSegment holds a buffer only while source is readable, so an idle connection costs none.
func (line *delayLine) readSegment(source syscall.RawConn) (result segment) {
	err := source.Read(func(descriptor uintptr) (isDone bool) {
		buffer := line.buffers.Get().(*readBuffer)
		byteCount, err := unix.Read(int(descriptor), buffer[:line.link.getQuantumBytes()])
		if byteCount >= minUncopiedBytes {
			result = segment{data: buffer[:byteCount], buffer: buffer}
			return true
		}
		defer line.buffers.Put(buffer)
		switch {
		case errors.Is(err, unix.EAGAIN):
			return false
		case err != nil:
			result.err = err
		case byteCount == 0:
			result.err = io.EOF
		default:
			result.data = bytes.Clone(buffer[:byteCount])
		}
		return true
	})
	if err != nil {
		return segment{err: err}
	}
	return result
}

func (line *delayLine) enqueue(next segment) {
	line.mutex.Lock()
	line.segments = append(line.segments, next)
	line.queuedBytes += len(next.data)
	line.mutex.Unlock()
	line.hasSegments.Fire()
}

// deliver writes due segments to destination, until the stream ends, a write fails or ctx ends.
func (line *delayLine) deliver(ctx context.Context, destination *net.TCPConn) {
	var batch []segment
	for line.waitUntilDue(ctx) && line.link.waitUntilHealed(ctx, nil) {
		batch = line.takeDueSegments(batch[:0])
		// The opposite line reports a failed destination to the source, after the delay.
		if line.writeSegments(destination, batch) != nil {
			return
		}
		if err := batch[len(batch)-1].err; errors.Is(err, io.EOF) {
			_ = destination.CloseWrite()
			return
		} else if err != nil {
			resetConnection(destination)
			return
		}
		clear(batch)
	}
}

// waitUntilDue returns true once the first segment is due, and false if ctx ends first.
func (line *delayLine) waitUntilDue(ctx context.Context) bool {
	for {
		if dueTime, hasSegment := line.getFirstDueTime(); hasSegment {
			return wait.Sleep(ctx, time.Until(dueTime))
		}
		if !line.hasSegments.WaitForRequest(ctx) {
			return false
		}
	}
}

func (line *delayLine) getFirstDueTime() (dueTime time.Time, hasSegment bool) {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	if len(line.segments) == 0 {
		return time.Time{}, false
	}
	return line.segments[0].dueTime, true
}

func (line *delayLine) takeDueSegments(batch []segment) []segment {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	now, batchBytes := time.Now(), 0
	for len(line.segments) > 0 && !line.segments[0].dueTime.After(now) && batchBytes < maxWriteBytes {
		batch = append(batch, line.segments[0])
		batchBytes += len(line.segments[0].data)
		line.segments[0] = segment{}
		line.segments = line.segments[1:]
	}
	line.queuedBytes -= batchBytes
	line.hasSpace.Fire()
	return batch
}

func (line *delayLine) writeSegments(destination *net.TCPConn, batch []segment) error {
	vectors := make(net.Buffers, len(batch))
	for index, next := range batch {
		vectors[index] = next.data
	}
	_, err := vectors.WriteTo(destination)
	for _, next := range batch {
		if next.buffer != nil {
			line.buffers.Put(next.buffer)
		}
	}
	return err
}
