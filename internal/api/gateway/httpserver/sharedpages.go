package httpserver

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/storage/cache"
)

// sharedPages holds the reservations of the cache's pages that sendfile has put into one send buffer.
// The zero value is ready, and is safe for concurrent use.
type sharedPages struct {
	sentBytes atomic.Int64 // by all sends that have returned

	mutex sync.Mutex
	sends []sharedSend
}

type sharedSend struct {
	reservation cache.PageReservation
	endOffset   int64 // sentBytes after this send
}

// addSend takes over the reservation of the latest send that sentBytes includes.
func (pages *sharedPages) addSend(reservation cache.PageReservation) {
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	pages.sends = append(pages.sends, sharedSend{reservation, pages.sentBytes.Load()})
}

// releaseAcknowledged releases the sends that have left the send buffer, which are all of them if connection is closed.
func (pages *sharedPages) releaseAcknowledged(connection net.Conn) {
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	if len(pages.sends) == 0 {
		pages.sends = nil
		return
	}
	acknowledgedBytes := pages.sentBytes.Load() - int64(getQueuedBytes(connection)) // A concurrent send only lowers it.
	pages.sends = slices.DeleteFunc(pages.sends, func(send sharedSend) bool {
		if send.endOffset <= acknowledgedBytes {
			send.reservation.Release()
		}
		return send.endOffset <= acknowledgedBytes
	})
}
