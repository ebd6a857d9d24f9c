package httpserver

import (
	"net"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/storage/cache"
)

// sharedPages tracks the cache's pages in one send buffer. The zero value is ready, and is safe for concurrent use.
type sharedPages struct {
	sentBytes    atomic.Int64 // by all sends that have returned
	reservations cache.SocketReservations
}

// addSend takes over the reservation of the latest send that sentBytes includes.
func (pages *sharedPages) addSend(reservation cache.PageReservation) {
	pages.reservations.AddSend(reservation, pages.sentBytes.Load())
}

// releaseAcknowledged releases the sends that have left the send buffer, which are all of them if connection is closed.
func (pages *sharedPages) releaseAcknowledged(connection net.Conn) {
	pages.reservations.ReleaseAcknowledged(func() int64 {
		return pages.sentBytes.Load() - int64(getQueuedBytes(connection)) // A concurrent send only lowers it.
	})
}
