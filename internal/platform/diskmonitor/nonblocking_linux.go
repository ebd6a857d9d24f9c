package diskmonitor

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxPartCount bounds the parts of TryReadParts.
const MaxPartCount = 32

// IsOnTmpfs reports whether descriptor is that of a file in tmpfs, which has no RWF_NOWAIT. It may block.
func IsOnTmpfs(descriptor uintptr) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(descriptor), &status) == nil && status.Type == unix.TMPFS_MAGIC
}

// TryReadParts reports whether it has filled the non-empty parts from offset on. It neither starts nor waits for I/O.
//
// RWF_NOWAIT alone submits a read for a missing page, and can wait for the device's queue. So cachestat must find all
// pages first, which needs Linux 6.5. The flag then covers a page that is still being read or has just been evicted.
func TryReadParts(descriptor uintptr, isOnTmpfs bool, parts [][]byte, offset int64) (isRead bool) {
	var vectors [MaxPartCount]unix.Iovec
	totalBytes := 0
	for index, part := range parts {
		vectors[index].Base = &part[0]
		vectors[index].SetLen(len(part))
		totalBytes += len(part)
	}
	if !arePagesCached(descriptor, uint64(offset), uint64(totalBytes)) {
		return false
	}
	var flags uintptr = unix.RWF_NOWAIT
	if isOnTmpfs {
		flags = 0
	}
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor,
		uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(parts)), uintptr(offset), uintptr(offset>>32), flags)
	return errno == 0 && int(byteCount) == totalBytes
}

func arePagesCached(descriptor uintptr, offset, length uint64) bool {
	byteRange := unix.CachestatRange{Off: offset, Len: length}
	var counts unix.Cachestat_t
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, descriptor,
		uintptr(unsafe.Pointer(&byteRange)), uintptr(unsafe.Pointer(&counts)), 0, 0, 0)
	pageBytes := uint64(unix.Getpagesize())
	return errno == 0 && counts.Cache == (offset+length-1)/pageBytes-offset/pageBytes+1
}
