package rpc

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

const (
	// maxUnsentBytes bounds the kernel's queue of unsent bytes, in which a small message cannot
	// overtake a large one. It does not limit the bytes in flight.
	maxUnsentBytes = 256 << 10
	// kernelKeepAliveIdle lets the kernel end connections whose other machine has vanished.
	kernelKeepAliveIdle = 2 * time.Minute
)

// socket is the net.Conn below TLS. It blocks during the handshake. After startBuffering, Write
// only collects records, so that any number of them take one system call, and Read never waits.
type socket struct {
	*eventloop.Socket
	buffers     *bufferPool
	isBuffering bool

	// State of the reader. inputBuffer is nil while the socket has no input.
	inputBuffer []byte
	unreadInput []byte
	inputCount  int  // The reads that have returned bytes.
	isStreaming bool // Reads use a large buffer.

	outputMutex sync.Mutex // TLS also writes alerts from the reader
	output      []byte

	uncountedBytes   atomic.Int64 // sent before the peer's region was known
	isCrossRegion    atomic.Bool
	crossRegionBytes prometheus.Counter
}

func newSocket(tcp *net.TCPConn, transport *Transport) (*socket, error) {
	created := &socket{
		Socket: eventloop.NewSocket(tcp), buffers: &transport.buffers, crossRegionBytes: transport.metrics.crossRegionBytes,
	}
	var optionErr error
	err := created.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	keepAliveErr := tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: kernelKeepAliveIdle})
	if err := errors.Join(err, optionErr, keepAliveErr); err != nil {
		return nil, fmt.Errorf("set socket options: %w", err)
	}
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

func (socket *socket) Read(destination []byte) (int, error) {
	if !socket.isBuffering {
		return socket.Socket.Read(destination)
	}
	if len(socket.unreadInput) == 0 {
		if err := socket.fillInput(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(destination, socket.unreadInput)
	socket.unreadInput = socket.unreadInput[byteCount:]
	if len(socket.unreadInput) == 0 {
		socket.releaseInput()
	}
	return byteCount, nil
}

func (socket *socket) fillInput() error {
	if !socket.IsReadable() {
		return eventloop.ErrWouldBlock
	}
	if socket.isStreaming {
		socket.inputBuffer = socket.buffers.getLarge()
	} else {
		socket.inputBuffer = socket.buffers.getSmall()
	}
	byteCount, err := socket.Receive(socket.inputBuffer[:cap(socket.inputBuffer)])
	if err != nil {
		socket.releaseInput()
		return err
	}
	socket.unreadInput = socket.inputBuffer[:byteCount]
	socket.inputCount++
	return nil
}

func (socket *socket) releaseInput() {
	socket.buffers.put(socket.inputBuffer)
	socket.inputBuffer = nil
	socket.unreadInput = nil
}

// hasUnreadInput reports whether the kernel holds bytes that the reader has yet to take.
func (socket *socket) hasUnreadInput() bool {
	byteCount := 0
	err := socket.Control(func(descriptor uintptr) {
		// An error, usually EAGAIN, means that there is no byte.
		byteCount, _, _ = unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
	})
	return err == nil && byteCount > 0
}

func (socket *socket) Write(record []byte) (int, error) {
	if !socket.isBuffering {
		byteCount, err := socket.Socket.Write(record)
		socket.countSentBytes(byteCount)
		return byteCount, err
	}
	socket.outputMutex.Lock()
	defer socket.outputMutex.Unlock()
	socket.output = append(socket.buffers.growBuffer(socket.output, len(record)), record...)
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
