package volumedir

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// Formatting refuses btrfs, but earlier releases did not. An erasure there needs free space, unless the segment
// was created without copy-on-write.

// Inode flags of linux/fs.h.
const compressionFlag, noCopyOnWriteFlag = 0x4, 0x800000

// DisableCopyOnWrite makes btrfs overwrite the later files of the directory in place. It reports false on other file systems.
func (directory Directory) DisableCopyOnWrite() (isDisabled bool, err error) {
	err = directory.Route(directory.Path, func(_ vfs.FS, path string) error {
		if getFileSystemMagic(path) != unix.BTRFS_SUPER_MAGIC {
			return nil
		}
		isDisabled = true
		return withInodeFlags(path, func(descriptor int, flags uint32) error {
			if flags&noCopyOnWriteFlag != 0 {
				return nil
			}
			return unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags&^compressionFlag|noCopyOnWriteFlag))
		})
	})
	return isDisabled && err == nil, err
}

// IsCopyOnWrite needs a file on btrfs.
func (directory Directory) IsCopyOnWrite(name string) (isCopyOnWrite bool, err error) {
	err = directory.Route(directory.GetPath(name), func(_ vfs.FS, path string) error {
		return withInodeFlags(path, func(_ int, flags uint32) error { isCopyOnWrite = flags&noCopyOnWriteFlag == 0; return nil })
	})
	return isCopyOnWrite, err
}

func withInodeFlags(path string, use func(descriptor int, flags uint32) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer CloseQuietly(file)
	return fsutil.RetryOnEINTR(func() error {
		flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
		if err != nil {
			return err
		}
		return use(int(file.Fd()), flags)
	})
}
