//go:build !race

package eventloop

import (
	"syscall"
	"unsafe"
)

// These calls cannot block, so they bypass the scheduler. syscall.Read and syscall.Write would wake
// the runtime's monitor thread in a mostly idle process: see journal/transport.md. byteCount is -1 after an error.

func receiveNonblocking(descriptor int, buffer []byte) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	return int(byteCount), errno
}

func sendNonblocking(descriptor int, data []byte) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), syscall.MSG_NOSIGNAL, 0, 0)
	return int(byteCount), errno
}
