package blobstore

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// readFromPageCache fills a short buffer with a call that cannot block, and so may bypass the
// scheduler. An ordinary call wakes the runtime's monitor thread, which costs more than the read.
func readFromPageCache(descriptor uintptr, buffer []byte, offset int64) (isComplete bool) {
	if descriptor == vfs.InvalidFd || len(buffer) > videoid.SmallBytes {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(byteCount) == len(buffer)
}

// disableAccessTime spares the first read after each write an update of the inode. It fails, harmlessly,
// for another user's file.
func disableAccessTime(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_NOATIME)
}
