package cache

import (
	"slices"
	"sync"
)

// maxSharedBytes bounds the segments that sockets reference. One referenced page keeps its whole huge page in
// memory, also after the eviction of its segment, and so outside the cache's capacity.
const maxSharedBytes = 512 << 20

// PageReservation counts a segment toward maxSharedBytes. Unlike a Chunk, it does not prevent eviction.
type PageReservation struct{ segment *segment }

// TryReservePages must succeed before the result of ShareFile is passed to sendfile.
func (chunk Chunk) TryReservePages() (PageReservation, bool) {
	segment := chunk.segment
	if segment.socketCount.Add(1) == 1 && segment.cache.sharedBytes.Add(int64(len(segment.extent.data))) > maxSharedBytes {
		PageReservation{segment}.Release()
		return PageReservation{}, false
	}
	return PageReservation{segment}, true
}

// Release must be called exactly once, when the socket no longer references the pages.
func (reservation PageReservation) Release() {
	if segment := reservation.segment; segment.socketCount.Add(-1) == 0 {
		segment.cache.sharedBytes.Add(-int64(len(segment.extent.data)))
	}
}

// GetSharedBytes returns the size of the segments that have a PageReservation.
func (cache *Cache) GetSharedBytes() int64 { return cache.sharedBytes.Load() }

// SocketReservations holds the reservations of the pages that sendfile has put into one send buffer.
// The zero value is ready, and is safe for concurrent use.
type SocketReservations struct {
	mutex sync.Mutex
	sends []sharedSend
}

type sharedSend struct {
	reservation PageReservation
	endOffset   int64
}

// AddSend takes over the reservation of a send that ends at endOffset of the socket's stream.
func (reservations *SocketReservations) AddSend(reservation PageReservation, endOffset int64) (wasEmpty bool) {
	reservations.mutex.Lock()
	defer reservations.mutex.Unlock()
	reservations.sends = append(reservations.sends, sharedSend{reservation, endOffset})
	return len(reservations.sends) == 1
}

// ReleaseAcknowledged releases the sends that have left the send buffer. Without a send, it does not call
// getAcknowledgedBytes.
func (reservations *SocketReservations) ReleaseAcknowledged(getAcknowledgedBytes func() int64) (isEmpty bool) {
	reservations.mutex.Lock()
	defer reservations.mutex.Unlock()
	if len(reservations.sends) == 0 {
		reservations.sends = nil
		return true
	}
	acknowledgedBytes := getAcknowledgedBytes()
	reservations.sends = slices.DeleteFunc(reservations.sends, func(send sharedSend) bool {
		if send.endOffset <= acknowledgedBytes {
			send.reservation.Release()
		}
		return send.endOffset <= acknowledgedBytes
	})
	return len(reservations.sends) == 0
}
