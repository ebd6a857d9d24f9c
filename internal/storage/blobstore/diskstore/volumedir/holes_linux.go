package volumedir

import (
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// PunchHole deallocates a range of a file, and keeps its size.
func PunchHole(descriptor uintptr, offset, length int64) error {
	return fsutil.RetryOnEINTR(func() error {
		return unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}
