package protocol

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	// pageReleasePeriod is how often a connection with reservations checks which of them its client has acknowledged.
	pageReleasePeriod = time.Second
	// pinTimeout bounds the wait for a client during which a chunk prevents the eviction of its segment.
	pinTimeout = 10 * time.Millisecond
)

// writePinnedChunk sends a chunk of c.body. The buffered writer of fasthttp passes so large a slice on unchanged.
func (c *timeoutConnection) writePinnedChunk(chunk cache.Chunk) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(pinTimeout)); err != nil {
		return 0, err
	}
	sentBytes, err := c.sendChunk(chunk)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return sentBytes, err
	}
	byteCount, err := c.writeBytes(c.body.UnpinChunk(len(chunk.Data) - sentBytes))
	return sentBytes + byteCount, err
}

// sendChunk avoids a copy if it can. The send buffer then keeps the chunk's huge page in memory, also after its
// eviction, which a reservation bounds.
func (c *timeoutConnection) sendChunk(chunk cache.Chunk) (int, error) {
	data := chunk.Data
	descriptor, offset, isShared := chunk.ShareFile()
	if !isShared {
		return c.copyBytes(data)
	}
	reservation, isReserved := chunk.TryReservePages()
	if !isReserved {
		return c.copyBytes(data)
	}
	byteCount, err := c.sendFile(descriptor, offset, len(data))
	endOffset := c.sentBytes.Add(int64(byteCount))
	wasEmpty := c.reservations.AddSend(reservation, endOffset)
	if wasEmpty {
		time.AfterFunc(pageReleasePeriod, c.releasePages)
	}
	return byteCount, err
}

func (c *timeoutConnection) copyBytes(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.sentBytes.Add(int64(byteCount))
	return byteCount, err
}

// releasePages repeats until no reservation remains.
func (c *timeoutConnection) releasePages() {
	isEmpty := c.reservations.ReleaseAcknowledged(c.getAcknowledgedBytes)
	if !isEmpty {
		time.AfterFunc(pageReleasePeriod, c.releasePages)
	}
}

// getAcknowledgedBytes returns sentBytes for a closed connection. A concurrent write only lowers the result.
func (c *timeoutConnection) getAcknowledgedBytes() int64 {
	sentBytes := c.sentBytes.Load()
	queuedBytes := 0
	connection, isSocket := c.Conn.(syscall.Conn)
	if !isSocket {
		return sentBytes
	}
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			queuedBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		})
	}
	return sentBytes - int64(queuedBytes)
}

// discardUnsentAtClose makes Close send a reset. Otherwise the send buffer would outlive its reservations by minutes.
func (c *timeoutConnection) discardUnsentAtClose() {
	if connection, isTCP := c.Conn.(*net.TCPConn); isTCP {
		_ = connection.SetLinger(0) // It fails only for a closed connection.
	}
}

// sendFile differs from that of package net in its explicit offset, which lets connections share a descriptor.
func (c *timeoutConnection) sendFile(descriptor int, offset int64, length int) (sentBytes int, err error) {
	socket, err := c.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var sendErr error
	err = socket.Write(func(socketDescriptor uintptr) (isDone bool) {
		for sentBytes < length && sendErr == nil {
			switch byteCount, err := unix.Sendfile(int(socketDescriptor), descriptor, &offset, length-sentBytes); {
			case byteCount > 0:
				sentBytes += byteCount
			case errors.Is(err, unix.EAGAIN):
				return false
			case !errors.Is(err, unix.EINTR):
				sendErr = os.NewSyscallError("sendfile", cmp.Or(err, io.ErrShortWrite))
			}
		}
		return true
	})
	return sentBytes, cmp.Or(err, sendErr)
}
