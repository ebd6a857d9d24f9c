package rpc

import "golang.org/x/sys/unix"

// isOutputAcknowledged reports whether the peer's kernel has acknowledged every byte that was written.
func (socket *socket) isOutputAcknowledged() (isAcknowledged bool) {
	// After an error the socket is closed, and the result stays false.
	_ = socket.Control(func(descriptor uintptr) {
		byteCount, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		isAcknowledged = err == nil && byteCount == 0
	})
	return isAcknowledged
}
