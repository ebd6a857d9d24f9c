package blobstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

// readAheadBlockCount is the size of the aligned windows in which a fragment is read from its disk: 14.6 MiB
// of video at width 9. With its checksums a window spans at most 252 pages, which Linux sends to a device
// as one request: a bio holds 256 pages, and virtio takes 254.
const readAheadBlockCount = 250

// ReadAheadBytes is the payload of one such window.
const ReadAheadBytes = readAheadBlockCount * blockBytes

// getReadAheadRange returns the file range of the windows that a non-empty range of the payload touches.
func (extent extent) getReadAheadRange(offset, length int64) (fileOffset, fileLength int64) {
	start := getStoredBytes(offset / ReadAheadBytes * ReadAheadBytes)
	end := getStoredBytes(min((offset+length+ReadAheadBytes-1)/ReadAheadBytes*ReadAheadBytes, extent.payloadBytes))
	return extent.fileOffset + start, end - start
}

// readAhead starts to load the windows around a range into the page cache, where the later ranges of the
// same view find them.
func (extent extent) readAhead(monitor *diskmonitor.Monitor, file vfs.File, offset, length int64) {
	if length < extent.payloadBytes {
		fileOffset, fileLength := extent.getReadAheadRange(offset, length)
		monitor.ReadAhead(file, fileOffset, fileLength)
	}
}
