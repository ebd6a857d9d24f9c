package heat

import (
	"math/bits"
	"sync"
	"time"
)

const (
	// maxBufferedBytes is what the socket buffers of a node, a proxy and a client can take without the viewer reading it.
	maxBufferedBytes = 8 << 20
	// maxPlayedBytesPerSecond is a high bit rate. Buffers fill at once, so a client that makes progress for longer has read.
	maxPlayedBytesPerSecond = 1 << 20
	// minCountedBytes is one chunk, which has the whole heat of a prefetch.
	minCountedBytes = 256 << 10
	// viewTimeout is the longest time between two requests of one view.
	viewTimeout = time.Minute
	// viewSlotCount bounds a ViewTable to 48 KiB. A collision ends a view early.
	viewSlotCount = 1024
	// partCount is the resolution with which a view remembers its counted bytes.
	partCount = 64
)

// Transfer is what a gateway has sent of one range.
type Transfer struct {
	Start, SentEnd, RequestedEnd int64
	// ProgressTime is the time from the request until the client last made room in a full socket buffer.
	ProgressTime time.Duration
}

// estimateReadEnd returns the end of the bytes that the viewer has probably read, which is SentEnd unless it has left.
func (transfer Transfer) estimateReadEnd() int64 {
	if transfer.SentEnd == transfer.RequestedEnd {
		return transfer.SentEnd
	}
	playedBytes := int64(transfer.ProgressTime.Seconds() * maxPlayedBytesPerSecond)
	return min(transfer.SentEnd, max(transfer.Start+max(playedBytes, minCountedBytes), transfer.SentEnd-maxBufferedBytes))
}

// ViewTable decides which bytes of a transfer count as heat. The zero value is ready, and is safe for concurrent use.
//
// Players request the whole rest of a video, disconnect, and request the rest again from another offset. So such a request
// that starts neither at 0 nor where the video's latest view did continues that view, and counts only the parts that are
// not counted yet. Slices with an end count whole, because those of concurrent viewers overlap.
type ViewTable struct {
	mutex sync.Mutex
	views [viewSlotCount]view
}

type view struct {
	key          uint64
	start        int64
	countedParts uint64 // One bit for each of the video's partCount equal parts.
	// The bytes that the latest transfer has sent. A request that starts among them shows that those before it were read.
	lastStart, lastSentEnd int64
	expiresAt              int64 // In Unix nanoseconds.
}

// selectParts returns the parts whose midpoints lie from start up to end.
func selectParts(videoBytes, start, end int64) uint64 {
	countPartsBefore := func(offset int64) int64 { return (offset*partCount + videoBytes/2) / videoBytes }
	return uint64(1)<<countPartsBefore(end) - uint64(1)<<countPartsBefore(start)
}

// CountTransfer calls countRange for the bytes that transfer adds to the heat of the video with key.
func (table *ViewTable) CountTransfer(key uint64, videoBytes int64, transfer Transfer, countRange func(start, end int64)) {
	isContinued, newParts := false, uint64(0)
	if videoBytes > minCountedBytes && transfer.RequestedEnd == videoBytes {
		newParts, isContinued = table.addToView(key, videoBytes, transfer)
	}
	if !isContinued {
		countRange(transfer.Start, transfer.estimateReadEnd())
		return
	}
	for newParts != 0 {
		first := bits.TrailingZeros64(newParts)
		end := first + bits.TrailingZeros64(^(newParts >> first))
		countRange(int64(first)*videoBytes/partCount, int64(end)*videoBytes/partCount)
		newParts &^= uint64(1)<<end - 1
	}
}

func (table *ViewTable) addToView(key uint64, videoBytes int64, transfer Transfer) (newParts uint64, isContinued bool) {
	now := time.Now().UnixNano()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	current := &table.views[key%viewSlotCount]
	isContinued = current.key == key && now < current.expiresAt && transfer.Start != 0 && transfer.Start != current.start
	readStart := transfer.Start
	if !isContinued {
		*current = view{key: key, start: transfer.Start}
	} else if transfer.Start <= current.lastSentEnd {
		readStart = min(readStart, current.lastStart)
	}
	newParts = selectParts(videoBytes, readStart, transfer.estimateReadEnd()) &^ current.countedParts
	current.countedParts |= newParts
	current.lastStart, current.lastSentEnd, current.expiresAt = transfer.Start, transfer.SentEnd, now+int64(viewTimeout)
	return newParts, isContinued
}
