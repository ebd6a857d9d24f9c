package blobstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readAheadBlockCount is the size of the aligned windows in which a fragment is read from its disk: 14.6 MiB
// of video at width 9. With its checksums a window spans at most 252 pages, which Linux sends to a device
// as one request: a bio holds 256 pages, and virtio takes 254.
const readAheadBlockCount = 250

// getReadAheadRange returns the file range of the windows that a non-empty range of the payload touches.
func (extent extent) getReadAheadRange(offset, length int64) (fileOffset, fileLength int64) {
	const windowBytes = readAheadBlockCount * blockBytes
	start := getStoredBytes(offset / windowBytes * windowBytes)
	end := getStoredBytes(min((offset+length+windowBytes-1)/windowBytes*windowBytes, extent.payloadBytes))
	return extent.fileOffset + start, end - start
}

// readAhead starts to load the windows around a range into the page cache, where the later ranges of the
// same view find them. It is only advice, so a failure is left to the read that follows.
func (extent extent) readAhead(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && length < extent.payloadBytes {
		fileOffset, fileLength := extent.getReadAheadRange(offset, length)
		_ = unix.Fadvise(int(descriptor), fileOffset, fileLength, unix.FADV_WILLNEED)
	}
}
