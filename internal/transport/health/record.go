package health

import (
	"sync/atomic"
	"time"
)

const (
	// A late response adds lateWeight to a peer's score, and a timely one subtracts 1. The peer is late above lateWeight:
	// after two late responses close together, or while more than a fifth are late.
	lateWeight   = 4
	maxLateScore = 3 * lateWeight
	// latePeriod is how long a late response counts, since nobody may ask the peer afterwards.
	latePeriod = 10 * time.Second
	// A stall counts for as long as it has lasted, within these limits. Each period ends with one operation that waits for the peer.
	minStallPeriod = 5 * time.Second
	maxStallPeriod = 30 * time.Second
)

// Record is what a node knows of the slowness of one peer that answers pings. It has two levels, because avoiding a peer
// costs a read nothing, but leaves a write to repair: a late peer is milliseconds behind its region, and a stalled one seconds.
//
// One rule applies to both: an operation skips a slow peer only if it can succeed without it.
//
// The zero value is ready, and is safe for concurrent use. Concurrent observations may overwrite each other.
type Record struct {
	lateScore atomic.Int32
	// Unix nanoseconds. The ends are 0 once they have been seen to pass, so a query of a healthy peer reads no clock.
	lateUntil, stalledUntil   atomic.Int64
	stalledAt                 atomic.Int64 // The start of the present stall.
	firstStallAt, lastStallAt atomic.Int64 // Of a series of stalls.
}

// AddResponse takes the outcome of one read.
func (record *Record) AddResponse(isLate bool) {
	score := record.lateScore.Load()
	if !isLate {
		if score > 0 {
			record.lateScore.Store(score - 1)
		}
		return
	}
	record.lateScore.Store(min(score+lateWeight, maxLateScore))
	record.lateUntil.Store(time.Now().Add(latePeriod).UnixNano())
}

// AddStall takes a call that was given up, or the peer's own report of a disk that has been stalled for priorDuration.
func (record *Record) AddStall(priorDuration time.Duration) {
	now := time.Now().UnixNano()
	if time.Duration(now-record.lastStallAt.Swap(now)) > 2*maxStallPeriod {
		record.firstStallAt.Store(now)
	}
	if stalledAt := now - int64(priorDuration); !record.IsStalled() || stalledAt < record.stalledAt.Load() {
		record.stalledAt.Store(stalledAt)
	}
	period := min(max(time.Duration(now-record.firstStallAt.Load()), minStallPeriod), maxStallPeriod)
	record.stalledUntil.Store(now + int64(period))
}

// EndStall takes a disk operation that has succeeded. If the stall returns, its period continues to grow.
func (record *Record) EndStall() { record.stalledUntil.Store(0) }

// IsStalled reports whether writes and background work should avoid the peer.
func (record *Record) IsStalled() bool { return isBefore(&record.stalledUntil) }

// GetStallDuration returns how long the present stall has lasted, or 0.
func (record *Record) GetStallDuration() time.Duration {
	if !record.IsStalled() {
		return 0
	}
	return time.Since(time.Unix(0, record.stalledAt.Load()))
}

// IsSlow reports whether the peer is late or stalled, so that reads should avoid it.
func (record *Record) IsSlow() bool {
	return record.lateScore.Load() > lateWeight && isBefore(&record.lateUntil) || record.IsStalled()
}

func isBefore(end *atomic.Int64) bool { return getRemainingTime(end) > 0 }

// getRemainingTime returns the time until end, or 0. A step back of the wall clock also ends the period.
func getRemainingTime(end *atomic.Int64) time.Duration {
	endAt := end.Load()
	if endAt == 0 {
		return 0
	}
	if remaining := time.Duration(endAt - time.Now().UnixNano()); remaining > 0 && remaining <= maxStallPeriod {
		return remaining
	}
	end.CompareAndSwap(endAt, 0)
	return 0
}
