package cache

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
