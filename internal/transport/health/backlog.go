package health

import (
	"sync/atomic"
	"time"
)

const (
	// BacklogDrainFactor is how much longer than its disk time a backlog lasts, because new requests overtake or follow it.
	BacklogDrainFactor = 4
	// maxDiskBacklog bounds the time for which one report keeps reads away from a peer, and so from its next report.
	maxDiskBacklog = 600 * time.Millisecond
)

// DiskBacklog is a peer's latest report of the work that waits for its disks, which decays. The zero value is
// ready, and is safe for concurrent use. Without a backlog, no method reads the clock.
type DiskBacklog struct {
	drainedAt atomic.Int64 // Unix nanoseconds, or 0.
}

// SetBacklog takes a report.
func (backlog *DiskBacklog) SetBacklog(duration time.Duration) {
	if duration > 0 {
		backlog.drainedAt.Store(time.Now().Add(BacklogDrainFactor * min(duration, maxDiskBacklog)).UnixNano())
	} else if backlog.drainedAt.Load() != 0 {
		backlog.drainedAt.Store(0)
	}
}

// GetBacklog returns what remains of the latest report.
func (backlog *DiskBacklog) GetBacklog() time.Duration {
	return getRemainingTime(&backlog.drainedAt) / BacklogDrainFactor
}
