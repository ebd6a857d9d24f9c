package rpc

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

const (
	// maxUnsentBytes bounds the kernel's queue of unsent bytes, in which a small message cannot
	// overtake a large one. It does not limit the bytes in flight.
	maxUnsentBytes = 256 << 10
	// kernelKeepAliveIdle lets the kernel end connections whose other machine has vanished.
	kernelKeepAliveIdle = 2 * time.Minute
)

// errWouldBlock is temporary, so crypto/tls keeps a partial record and accepts a later Read.
var errWouldBlock error = syscall.EAGAIN

// socket is the net.Conn below TLS. It blocks during the handshake. After startBuffering, Write
// only collects records, so that any number of them take one system call, and Read never waits.
type socket struct {
	*net.TCPConn
	raw         syscall.RawConn
	buffers     *bufferPool
	yielder     *pollYielder
	isBuffering bool

	// State of the reading goroutine. descriptor is valid only inside runReadLoop.
	descriptor  uintptr
	inputBuffer []byte
	unreadInput []byte
	isDrained   bool
	inputCount  int  // The reads that have returned bytes.
	isStreaming bool // the previous read was large

	outputMutex sync.Mutex // TLS also writes alerts from the reading goroutine
	output      []byte

	// State of the flushing goroutine. writeOnce is stored because a closure per write would allocate.
	writeOnce   func(descriptor uintptr) bool
	unsentBytes []byte
	writeErr    error

	uncountedBytes   atomic.Int64 // sent before the peer's region was known
	isCrossRegion    atomic.Bool
	crossRegionBytes prometheus.Counter
}

func newSocket(tcp *net.TCPConn, transport *Transport) (*socket, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	keepAliveErr := tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: kernelKeepAliveIdle})
	if err := errors.Join(err, optionErr, keepAliveErr); err != nil {
		return nil, fmt.Errorf("set socket options: %w", err)
	}
	created := &socket{
		TCPConn: tcp, raw: raw,
		buffers: &transport.buffers, yielder: &transport.yielder, crossRegionBytes: transport.metrics.crossRegionBytes,
	}
	created.writeOnce = created.writeToDescriptor
	return created, nil
}

func (socket *socket) startBuffering() { socket.isBuffering = true }

// markCrossRegion adds all bytes that the socket has sent and will send to the cross-region counter.
func (socket *socket) markCrossRegion() {
	socket.isCrossRegion.Store(true)
	socket.crossRegionBytes.Add(float64(socket.uncountedBytes.Swap(0)))
}

func (socket *socket) countSentBytes(byteCount int) {
	if socket.isCrossRegion.Load() {
		socket.crossRegionBytes.Add(float64(byteCount))
	} else {
		socket.uncountedBytes.Add(int64(byteCount))
	}
}

// runReadLoop calls consume whenever bytes arrive, until consume returns an error other than
// errWouldBlock or the socket is interrupted.
//
// net.Conn.Read always tries a system call before it waits, which with one message in flight fails
// every time. A short read already proves that the socket is drained, and inside one RawConn.Read
// the poller loses no later event. An end of stream that came with those bytes is seen only after
// the next write, which is at the latest a ping.
func (socket *socket) runReadLoop(consume func() error) error {
	var consumeErr error
	err := socket.raw.Read(func(descriptor uintptr) bool {
		socket.descriptor, socket.isDrained = descriptor, false
		consumeErr = consume()
		socket.buffers.put(socket.inputBuffer)
		socket.inputBuffer, socket.unreadInput = nil, nil
		return !errors.Is(consumeErr, errWouldBlock)
	})
	if err != nil {
		return err
	}
	return consumeErr
}

func (socket *socket) Read(destination []byte) (int, error) {
	if !socket.isBuffering {
		return socket.TCPConn.Read(destination)
	}
	if len(socket.unreadInput) == 0 {
		if err := socket.fillInput(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(destination, socket.unreadInput)
	socket.unreadInput = socket.unreadInput[byteCount:]
	return byteCount, nil
}

func (socket *socket) fillInput() error {
	if socket.isDrained {
		return errWouldBlock
	}
	if cap(socket.inputBuffer) == largeBufferBytes { // the previous read filled it
		if err := socket.yielder.yield(); err != nil {
			return err
		}
	}
	socket.buffers.put(socket.inputBuffer)
	if socket.isStreaming {
		socket.inputBuffer = socket.buffers.getLarge()
	} else {
		socket.inputBuffer = socket.buffers.getSmall()
	}
	buffer := socket.inputBuffer[:cap(socket.inputBuffer)]
	byteCount, errno := readNonblocking(socket.descriptor, buffer)
	switch {
	case errno == syscall.EAGAIN:
		return errWouldBlock
	case errno != 0:
		return os.NewSyscallError("read", errno)
	case byteCount == 0:
		return io.EOF
	}
	socket.unreadInput = buffer[:byteCount]
	socket.inputCount++
	socket.isDrained, socket.isStreaming = byteCount < len(buffer), byteCount >= smallBufferBytes
	return nil
}

// hasUnreadInput reports whether the kernel holds bytes that the reading goroutine has yet to take.
func (socket *socket) hasUnreadInput() bool {
	byteCount := 0
	err := socket.raw.Control(func(descriptor uintptr) {
		// An error, usually EAGAIN, means that there is no byte.
		byteCount, _, _ = unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
	})
	return err == nil && byteCount > 0
}

func (socket *socket) Write(record []byte) (int, error) {
	if !socket.isBuffering {
		return socket.writeAll(record)
	}
	socket.outputMutex.Lock()
	defer socket.outputMutex.Unlock()
	if socket.output == nil {
		socket.output = socket.buffers.getSmall()
	}
	if small := socket.output; cap(small) == smallBufferBytes && len(small)+len(record) > smallBufferBytes {
		socket.output = append(socket.buffers.getLarge(), small...)
		socket.buffers.put(small)
	}
	socket.output = append(socket.output, record...)
	return len(record), nil
}

// takeOutput returns the collected records. The caller returns the buffer to the pool.
func (socket *socket) takeOutput() []byte {
	socket.outputMutex.Lock()
	defer socket.outputMutex.Unlock()
	output := socket.output
	socket.output = nil
	return output
}

// writeAll blocks until the kernel has taken all of data.
func (socket *socket) writeAll(data []byte) (int, error) {
	byteCount, err := socket.TCPConn.Write(data)
	socket.countSentBytes(byteCount)
	return byteCount, err
}

// tryWrite writes what the kernel takes at once, and returns the rest.
func (socket *socket) tryWrite(data []byte) ([]byte, error) {
	socket.unsentBytes, socket.writeErr = data, nil
	err := socket.raw.Write(socket.writeOnce)
	remainder := socket.unsentBytes
	socket.unsentBytes = nil
	socket.countSentBytes(len(data) - len(remainder))
	if err != nil {
		return nil, err
	}
	return remainder, socket.writeErr
}

func (socket *socket) writeToDescriptor(descriptor uintptr) bool {
	if byteCount, errno := writeNonblocking(descriptor, socket.unsentBytes); errno == 0 {
		socket.unsentBytes = socket.unsentBytes[byteCount:]
	} else if errno != syscall.EAGAIN {
		socket.writeErr = os.NewSyscallError("write", errno)
	}
	return true
}

// interrupt ends all reads and writes. Unlike Close, it does not wait for runReadLoop, so it may be
// called from there.
func (socket *socket) interrupt() {
	_ = socket.SetDeadline(time.Unix(1, 0)) // fails only if the socket is already closed
}
