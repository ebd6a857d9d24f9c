package reserve

import "sync/atomic"

// JournalGrant counts the growth of a volume's replicas of the S3 journal since it last had space for another replica.
// That is the part of its deficit which the journal has caused. It is never negative, and is not persisted.
type JournalGrant struct{ usedBytes atomic.Int64 }

// AddBytes takes a negative byteCount for a replica that is deleted or released.
func (grant *JournalGrant) AddBytes(byteCount int64) {
	for {
		usedBytes := grant.usedBytes.Load()
		if grant.usedBytes.CompareAndSwap(usedBytes, max(0, usedBytes+byteCount)) {
			return
		}
	}
}

// LimitBytes returns half of reserveBytes, less the part of a deficit in replicaBytes that the journal has caused, so
// that the journal leaves the rest of the space for demotion. It resets the count if there is no deficit.
func (grant *JournalGrant) LimitBytes(replicaBytes, reserveBytes int64) int64 {
	if replicaBytes >= 0 && grant.usedBytes.Load() != 0 {
		grant.usedBytes.Store(0)
	}
	return max(replicaBytes, -grant.usedBytes.Load()) + reserveBytes/2
}
