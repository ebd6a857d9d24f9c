package blobstore

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// GetBirthTime returns when the identity file of the volume in directory was created, in nanoseconds
// since 1970, or 0 if the kernel cannot tell. A copy of the file has a later value.
func GetBirthTime(directory string) int64 {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, filepath.Join(directory, identityFileName), 0, unix.STATX_BTIME, &status)
	if err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
