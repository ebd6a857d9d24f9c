package diskmonitor

import (
	"errors"
	"os"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ReadFromPageCache reports whether it filled buffer without waiting for the disk. A caller that tries it before
// ReadAt keeps cache hits out of the read latency.
//
// RWF_NOWAIT does not prevent blocking: a miss submits its request, and waits while the device's queue is full. So
// this is no raw system call, which would then hold its Go processor.
func (monitor *Monitor) ReadFromPageCache(file vfs.File, buffer []byte, offset int64) (isComplete bool) {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	defer monitor.beginOperation(&monitor.reads).end(false)
	var byteCount int
	var err error
	switch {
	case !monitor.lacksNoWait.Load():
		byteCount, err = unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
		if errors.Is(err, unix.EOPNOTSUPP) {
			monitor.isInMemory.Store(IsOnTmpfs(descriptor))
			monitor.lacksNoWait.Store(true)
		}
	case monitor.isInMemory.Load() || IsInPageCache(file, offset, len(buffer)):
		byteCount, err = unix.Pread(int(descriptor), buffer, offset)
	}
	return err == nil && byteCount == len(buffer)
}

// IsInPageCache reports whether a range of file can be read without its disk. It starts no I/O.
func IsInPageCache(file vfs.File, offset int64, length int) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	memoryPageBytes := os.Getpagesize()
	paddingBytes := offset % int64(memoryPageBytes)
	mappedBytes := int(paddingBytes) + length
	mapping, err := unix.MmapPtr(int(descriptor), offset-paddingBytes, nil, uintptr(mappedBytes), unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.MunmapPtr(mapping, uintptr(mappedBytes)) }() // It fails only for an invalid range.
	pageCount := (mappedBytes + memoryPageBytes - 1) / memoryPageBytes
	pageFlags := slices.Grow(make([]byte, 0, 512), pageCount)[:pageCount]
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(mapping), uintptr(mappedBytes), uintptr(unsafe.Pointer(&pageFlags[0])))
	return errno == 0 && !slices.ContainsFunc(pageFlags, func(flags byte) bool { return flags&1 == 0 })
}

// ReadAhead starts to load a range into the page cache. It is only advice, so a failure is left to the read that follows.
func (monitor *Monitor) ReadAhead(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && !monitor.isInMemory.Load() {
		defer monitor.beginOperation(&monitor.reads).end(false)
		_ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_WILLNEED)
	}
}
