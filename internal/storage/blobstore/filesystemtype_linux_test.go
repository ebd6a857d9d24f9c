package blobstore

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyUnsuitableFileSystemsAreRefused(t *testing.T) {
	for magic, isAccepted := range map[uint32]bool{
		unix.EXT4_SUPER_MAGIC: true, unix.XFS_SUPER_MAGIC: true, unix.TMPFS_MAGIC: true, unix.OVERLAYFS_SUPER_MAGIC: true,
		unix.BTRFS_SUPER_MAGIC: false, zfsSuperMagic: false, unix.NFS_SUPER_MAGIC: false,
	} {
		if err := checkFileSystemMagic(magic); (err == nil) != isAccepted {
			t.Errorf("magic=%#x err=%v isAccepted=%t", magic, err, isAccepted)
		}
	}
}
