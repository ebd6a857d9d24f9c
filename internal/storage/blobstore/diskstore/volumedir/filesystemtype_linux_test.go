package volumedir

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyUnsuitableFileSystemsAreRefused(t *testing.T) {
	for magic, isAccepted := range map[uint32]bool{
		unix.EXT4_SUPER_MAGIC: true, unix.XFS_SUPER_MAGIC: true, unix.TMPFS_MAGIC: true, unix.OVERLAYFS_SUPER_MAGIC: true,
		unix.BTRFS_SUPER_MAGIC: false, zfsSuperMagic: false, unix.NFS_SUPER_MAGIC: false,
		unix.FUSE_SUPER_MAGIC: false, unix.CEPH_SUPER_MAGIC: false, unix.V9FS_MAGIC: false, unix.EXFAT_SUPER_MAGIC: false,
		unix.OCFS2_SUPER_MAGIC: false, 0x12345678: false,
	} {
		if err := checkFileSystemMagic(magic); (err == nil) != isAccepted {
			t.Errorf("magic=%#x err=%v isAccepted=%t", magic, err, isAccepted)
		}
	}
}
