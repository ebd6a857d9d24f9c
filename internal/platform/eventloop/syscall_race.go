//go:build race

package eventloop

import (
	"errors"
	"syscall"
)

// The race detector learns only from these wrappers that a write happens before the matching read.

func receiveNonblocking(descriptor int, buffer []byte) (int, syscall.Errno) {
	byteCount, err := syscall.Read(descriptor, buffer)
	errno, _ := errors.AsType[syscall.Errno](err)
	return byteCount, errno
}

func sendNonblocking(descriptor int, data []byte) (int, syscall.Errno) {
	byteCount, err := syscall.Write(descriptor, data)
	errno, _ := errors.AsType[syscall.Errno](err)
	return byteCount, errno
}
