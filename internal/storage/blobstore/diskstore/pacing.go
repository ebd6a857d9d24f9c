package diskstore

import "time"

const (
	// Reclamation pauses after each maxBurstDuration of work. So it takes at most a fifth of a core in short steps,
	// and loses little in steps that wait for a disk.
	maxBurstDuration = time.Millisecond
	pauseFactor      = 4
	maxPauseDuration = 20 * time.Millisecond
)

// pauseReclamation leaves the cores to reads between two steps of erasure or compaction, until pacingDeadline
// or until the store is closing. The caller holds no lock that requests need.
func (volume *volume) pauseReclamation() {
	if time.Now().After(volume.pacingDeadline) || volume.isStoreClosed.Load() {
		return
	}
	if burstDuration := time.Since(volume.burstStartedAt); burstDuration >= maxBurstDuration {
		time.Sleep(min(pauseFactor*burstDuration, maxPauseDuration))
		volume.burstStartedAt = time.Now()
	}
}
