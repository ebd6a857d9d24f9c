package heat

import (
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
// Players request the whole rest of a video, disconnect, and request the rest again from a later offset. So a request for
// the rest that starts within what the video's previous one has sent continues that view, and counts only the bytes that
// are not counted yet. Slices with an end count whole, because those of concurrent viewers overlap.
type ViewTable struct {
	mutex sync.Mutex
	views [viewSlotCount]view
}

type view struct {
	key                        uint64
	start, countedEnd, sentEnd int64
	expiresAt                  int64 // In Unix nanoseconds.
}

// CountTransfer returns the bytes of the video with key that transfer adds to its heat.
func (table *ViewTable) CountTransfer(key uint64, videoBytes int64, transfer Transfer) (start, end int64) {
	end = transfer.estimateReadEnd()
	if videoBytes <= minCountedBytes || transfer.RequestedEnd != videoBytes {
		return transfer.Start, end
	}
	now := time.Now().UnixNano()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	current := &table.views[key%viewSlotCount]
	if current.key != key || now >= current.expiresAt || transfer.Start <= current.start || transfer.Start > current.sentEnd {
		*current = view{key: key, start: transfer.Start, countedEnd: transfer.Start}
	}
	start = current.countedEnd
	current.countedEnd = max(start, end)
	current.sentEnd = max(current.sentEnd, transfer.SentEnd)
	current.expiresAt = now + int64(viewTimeout)
	return start, current.countedEnd
}
