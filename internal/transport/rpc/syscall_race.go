//go:build race

package rpc

import (
	"errors"
	"syscall"
)

// The race detector learns only from these wrappers that a write happens before the matching read.

func readNonblocking(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	byteCount, err := syscall.Read(int(descriptor), buffer)
	errno, _ := errors.AsType[syscall.Errno](err)
	return byteCount, errno
}

func writeNonblocking(descriptor uintptr, data []byte) (int, syscall.Errno) {
	byteCount, err := syscall.Write(int(descriptor), data)
	errno, _ := errors.AsType[syscall.Errno](err)
	return byteCount, errno
}
