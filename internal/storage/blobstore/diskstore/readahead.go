package diskstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

const (
	// readAheadBlockCount is the size of the aligned windows in which a fragment is read from its disk. One window holds
	// a fragment of a 60 MB video at width 9, and occupies a hard disk for under 30 ms.
	readAheadBlockCount = 1000
	readAheadBytes      = readAheadBlockCount * logformat.BlockBytes
	// adviceStepBytes is the default of read_ahead_kb. Linux shortens each FADV_WILLNEED to the larger of that
	// and max_sectors_kb.
	adviceStepBytes = 128 << 10
)

// getReadAheadRange returns the file range of the windows that a non-empty range of the payload touches.
func getReadAheadRange(extent logformat.Extent, offset, length int64) byteRange {
	start := logformat.GetStoredBytes(offset / readAheadBytes * readAheadBytes)
	end := logformat.GetStoredBytes(min((offset+length+readAheadBytes-1)/readAheadBytes*readAheadBytes, extent.PayloadBytes))
	return byteRange{extent.FileOffset + start, extent.FileOffset + end}
}

// startReadAhead starts to load window into the page cache, where the later ranges of the same view find it. Each call
// asks for the whole rest, so that the device gets requests of its largest size.
func (volume *volume) startReadAhead(file vfs.File, window byteRange) {
	for offset := window.start; offset < window.end; offset += adviceStepBytes {
		volume.monitor.ReadAhead(file, offset, window.end-offset)
	}
}
