package diskstore

import (
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

func TestReadAheadCoversWholeWindowsOfOnePayload(t *testing.T) {
	const windowBytes, storedWindowBytes = readAheadBlockCount * logformat.BlockBytes, readAheadBlockCount * logformat.StoredBlockBytes
	for name, testCase := range map[string]struct{ payloadBytes, offset, length, expectedOffset, expectedLength int64 }{
		"a short payload is one window": {5000, 4500, 10, 0, 5008},
		"the first shard":               {3 * windowBytes, 7000, 17477, 0, storedWindowBytes},
		"the end of a window":           {3 * windowBytes, 2*windowBytes - 1, 1, storedWindowBytes, storedWindowBytes},
		"across two windows":            {3 * windowBytes, windowBytes - 1, 2, 0, 2 * storedWindowBytes},
		"the trailer":                   {windowBytes + 100, windowBytes + 50, 50, storedWindowBytes, 104},
	} {
		payload := logformat.Extent{FileOffset: 97, PayloadBytes: testCase.payloadBytes}
		window := getReadAheadRange(payload, testCase.offset, testCase.length)
		if offset, length := window.start, window.end-window.start; offset != 97+testCase.expectedOffset || length != testCase.expectedLength {
			t.Errorf("%s: fileOffset=%d fileLength=%d", name, offset, length)
		}
	}
}
