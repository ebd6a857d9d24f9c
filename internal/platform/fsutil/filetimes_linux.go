package fsutil

import "golang.org/x/sys/unix"

// GetFileTimes returns nanoseconds since 1970, or zeros if the kernel cannot tell the birth time.
// No copy of a file has its birth time, unless the blocks of the whole filesystem are copied.
func GetFileTimes(path string) (birthTime, modificationTime int64, err error) {
	var status unix.Statx_t
	err = RetryOnEINTR(func() error { return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_MTIME, &status) })
	if err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0, 0, err
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec), status.Mtime.Sec*1e9 + int64(status.Mtime.Nsec), nil
}
