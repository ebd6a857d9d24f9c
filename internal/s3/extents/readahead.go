package extents

import "time"

const (
	minWindowBytes = 1 << 20
	maxWindowBytes = 16 << 20
	// maxOpenedCount bounds the extents that one Reader has opened ahead, each of which holds a connection to a node.
	maxOpenedCount = 8
	// slowChunkWait is above the wait for a replica, and below the round trip between regions that a cold extent needs.
	slowChunkWait = 20 * time.Millisecond
)

// readAhead holds the extents that start within windowBytes of a Reader's position. Their nodes rebuild them concurrently.
//
// The window grows only when the consumer waits, so a player that reads at its bitrate, or leaves after a seek, causes few
// reads that it does not use.
type readAhead struct {
	windowBytes int64
	// opened is in the order of the range. Each element but the first holds a unit of Store.extraExtents.
	opened      []chan extentReader
	openedBytes int64
}

// recordWait takes the time for which the consumer has waited for a chunk other than the first.
func (ahead *readAhead) recordWait(duration time.Duration) {
	if duration >= slowChunkWait {
		ahead.windowBytes = min(4*ahead.windowBytes, maxWindowBytes)
	}
}

func (r *Reader) openExtentsAhead() {
	ahead := &r.readAhead
	for r.unopenedBytes > 0 && len(ahead.opened) < maxOpenedCount && r.current.end-r.current.offset+ahead.openedBytes <= ahead.windowBytes {
		if len(ahead.opened) > 0 && !r.store.extraExtents.TryAcquire(1) {
			return
		}
		extent, result := r.takeExtent(), make(chan extentReader, 1)
		ahead.opened = append(ahead.opened, result)
		ahead.openedBytes += extent.end - extent.offset
		go func() {
			extent.loadFirstChunk()
			extent.unpinChunk()
			result <- extent
		}()
	}
}

// takeOpenedExtent waits for the first chunk of the next extent.
func (r *Reader) takeOpenedExtent() extentReader {
	ahead := &r.readAhead
	next := <-ahead.opened[0]
	ahead.opened = ahead.opened[1:]
	ahead.openedBytes -= next.end - next.offset + int64(len(next.unread))
	if len(ahead.opened) > 0 {
		r.store.extraExtents.Release(1)
	}
	return next
}
