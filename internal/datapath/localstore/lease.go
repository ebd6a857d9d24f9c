package localstore

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/clock"
)

// leaseDuration bounds the age of the verifications and acknowledgements that justify a release or a handoff,
// on the dropping node's own clock. A node that was paused or suspended for longer deletes nothing.
const leaseDuration = 10 * time.Second

// leaseTable holds the issue times of unexpired leases.
type leaseTable struct {
	clock     clock.Clock
	mutex     sync.Mutex
	lastLease uint64
	issuedAt  map[uint64]clock.Instant
}

func newLeaseTable(leaseClock clock.Clock) *leaseTable {
	// Starting from the wall clock keeps the leases of an earlier process from matching.
	return &leaseTable{clock: leaseClock, lastLease: uint64(time.Now().UnixNano()), issuedAt: map[uint64]clock.Instant{}}
}

// IssueLease returns a lease for one ReleaseReplicas or DropHandedOff. The verifications or acknowledgements
// that justify the drop must be requested after this call.
func (local *Store) IssueLease() uint64 {
	table := local.leases
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for oldest := table.lastLease - uint64(len(table.issuedAt)) + 1; len(table.issuedAt) > 0 && !table.isValidLocked(oldest); oldest++ {
		delete(table.issuedAt, oldest)
	}
	table.lastLease++
	table.issuedAt[table.lastLease] = table.clock.GetInstant()
	return table.lastLease
}

func (table *leaseTable) isValid(lease uint64) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.isValidLocked(lease)
}

func (table *leaseTable) isValidLocked(lease uint64) bool {
	issuedAt, isKnown := table.issuedAt[lease]
	return isKnown && table.clock.GetElapsed(issuedAt) <= leaseDuration
}
