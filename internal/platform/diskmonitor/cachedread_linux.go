package diskmonitor

import (
	"errors"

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
	if monitor.isInMemory.Load() {
		byteCount, err = unix.Pread(int(descriptor), buffer, offset)
	} else if byteCount, err = unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT); errors.Is(err, unix.EOPNOTSUPP) {
		monitor.isInMemory.Store(true)
	}
	return err == nil && byteCount == len(buffer)
}

// ReadAhead starts to load a range into the page cache. It is only advice, so a failure is left to the read that follows.
func (monitor *Monitor) ReadAhead(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && !monitor.isInMemory.Load() {
		defer monitor.beginOperation(&monitor.reads).end(false)
		_ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_WILLNEED)
	}
}
