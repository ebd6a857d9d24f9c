//go:build !race

package rpc

import (
	"syscall"
	"unsafe"
)

// These calls cannot block, so they bypass the scheduler. syscall.Read and syscall.Write would wake
// the runtime's monitor thread in a mostly idle process: see journal/transport.md.

func readNonblocking(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	return int(byteCount), errno
}

func writeNonblocking(descriptor uintptr, data []byte) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	return int(byteCount), errno
}
