package volumedir

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// reservedInodeCount is left for segments, STATE and the files of a checkpoint.
const reservedInodeCount = 32

var errAlreadyOpen = errors.New("the disk is already open, under another configured path or in another process")

// HostFileSystem is the default of diskstore.Options.FileSystem.
type HostFileSystem struct{ vfs.FS }

// GetDiskUsage implements vfs.FS. No bytes are available on a file system that is short of inodes.
func (HostFileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	var status unix.Statfs_t
	err := fsutil.RetryOnEINTR(func() error { return unix.Statfs(path, &status) })
	if status.Files > 0 && status.Ffree < reservedInodeCount { // Files is 0 if inodes are unlimited.
		status.Bavail = 0
	}
	unitBytes := uint64(status.Frsize)
	return vfs.DiskUsage{TotalBytes: status.Blocks * unitBytes, AvailBytes: status.Bavail * unitBytes, UsedBytes: (status.Blocks - status.Bfree) * unitBytes}, err
}

// Lock implements vfs.FS. The lock belongs to the open file, so it also excludes this process under any other path.
// It conflicts with the process-wide lock that Pebble and earlier releases take.
func (HostFileSystem) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := fsutil.RetryOnEINTR(func() error {
		return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}); err != nil {
		if errors.Is(err, unix.EAGAIN) {
			err = errAlreadyOpen
		}
		return nil, errors.Join(err, file.Close())
	}
	return lockedFile{file}, nil
}

type lockedFile struct{ file *os.File }

// Close unlocks first, because a child process shares the open file, and so its lock, between its fork and its exec.
func (locked lockedFile) Close() error {
	err := unix.FcntlFlock(locked.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
	return errors.Join(err, locked.file.Close())
}
