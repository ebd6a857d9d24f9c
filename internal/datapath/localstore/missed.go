package localstore

import (
	"sync"
	"sync/atomic"
)

// MissedDeletions tracks the groups that a running node may not serve, because it has missed deletions that no log
// has any more, and has not pulled the group's tombstones since. It is safe for concurrent use.
type MissedDeletions struct {
	gapCount         atomic.Uint64
	gapCountsByGroup sync.Map // The gapCount at the start of each group's latest pull.
}

// RecordGap makes every group pending.
func (missed *MissedDeletions) RecordGap() { missed.gapCount.Add(1) }

// StartPull returns the function that records that a pull, which starts now, has completed a group.
func (missed *MissedDeletions) StartPull() (completeGroup func(group uint32)) {
	gapCount := missed.gapCount.Load()
	return func(group uint32) {
		if missed.IsPending(group) {
			missed.gapCountsByGroup.Store(group, gapCount)
		}
	}
}

// IsPending reports whether the group has had no pull since the latest gap.
func (missed *MissedDeletions) IsPending(group uint32) bool {
	gapCount := missed.gapCount.Load()
	if gapCount == 0 {
		return false
	}
	pulledGapCount, _ := missed.gapCountsByGroup.Load(group)
	return pulledGapCount != gapCount
}

// mayLackDeletions reports whether this node knows that it may have records of deleted videos of the group.
func (local *Store) mayLackDeletions(group uint32) bool {
	return local.MissedDeletions.IsPending(group)
}
