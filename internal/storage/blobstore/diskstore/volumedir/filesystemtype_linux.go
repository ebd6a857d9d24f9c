package volumedir

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

const zfsSuperMagic = 0x2fc12fc1

var copyOnWriteNames = map[uint32]string{
	unix.BTRFS_SUPER_MAGIC: "btrfs", zfsSuperMagic: "zfs", unix.BCACHEFS_SUPER_MAGIC: "bcachefs",
	unix.F2FS_SUPER_MAGIC: "f2fs", unix.NILFS_SUPER_MAGIC: "nilfs2",
}

var networkNames = map[uint32]string{
	unix.NFS_SUPER_MAGIC: "nfs", unix.CIFS_SUPER_MAGIC: "cifs", unix.SMB2_SUPER_MAGIC: "smb",
	unix.CEPH_SUPER_MAGIC: "ceph", unix.V9FS_MAGIC: "9p",
}

// IsOnCopyOnWriteFileSystem reports whether an overwrite in the directory may need free space.
func (directory Directory) IsOnCopyOnWriteFileSystem() (isCopyOnWrite bool) {
	_ = directory.Route(directory.Path, func(_ vfs.FS, path string) error { // The first write reports an error of the path.
		isCopyOnWrite = copyOnWriteNames[getFileSystemMagic(path)] != ""
		return nil
	})
	return isCopyOnWrite
}

// CheckFileSystemType refuses the file systems on which a promise of the store does not hold.
func CheckFileSystemType(path string) error { return checkFileSystemMagic(getFileSystemMagic(path)) }

func getFileSystemMagic(path string) uint32 {
	var status unix.Statfs_t
	_ = fsutil.RetryOnEINTR(func() error { return unix.Statfs(path, &status) }) // The first write reports an error of the path.
	return uint32(status.Type)
}

// checkFileSystemMagic accepts only known types, because FUSE and others do not reveal where or how they store a file.
// tmpfs and overlayfs serve trials. magic is 0 if statfs has failed.
func checkFileSystemMagic(magic uint32) error {
	const advice = "use ext4 or XFS"
	switch magic {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, 0:
		return nil
	case unix.FUSE_SUPER_MAGIC:
		return fmt.Errorf("fileSystem=fuse may be on another machine, and may ignore fsync: %s", advice)
	}
	if name := copyOnWriteNames[magic]; name != "" {
		return fmt.Errorf("fileSystem=%s never overwrites in place, so it cannot erase a deleted video while it is full: %s", name, advice)
	}
	if name := networkNames[magic]; name != "" {
		return fmt.Errorf("fileSystem=%s is on another machine, whose failure the fault budget would not count: %s", name, advice)
	}
	return fmt.Errorf("the file system with magic=%#x is not supported: %s", magic, advice)
}
