package health

import (
	"sync/atomic"
	"time"
)

const (
	// A stall counts for as long as it has lasted, within these limits. Each period ends with one operation that waits for the peer.
	minStallPeriod = 5 * time.Second
	maxStallPeriod = 30 * time.Second
)

// Record is what a node knows of the stalls of one peer that answers pings. A stalled peer is seconds behind its region, so
// writes avoid it too. Package latency finds the peers that are milliseconds behind.
//
// An operation skips a stalled peer only if it can succeed without it.
//
// The zero value is ready, and is safe for concurrent use. Concurrent observations may overwrite each other.
type Record struct {
	// Unix nanoseconds. stalledUntil is 0 once it has been seen to pass, so a query of a healthy peer reads no clock.
	stalledUntil              atomic.Int64
	stalledAt                 atomic.Int64 // The start of the present stall.
	firstStallAt, lastStallAt atomic.Int64 // Of a series of stalls.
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
func (record *Record) IsStalled() bool { return getRemainingTime(&record.stalledUntil) > 0 }

// GetStallDuration returns how long the present stall has lasted, or 0.
func (record *Record) GetStallDuration() time.Duration {
	if !record.IsStalled() {
		return 0
	}
	return time.Since(time.Unix(0, record.stalledAt.Load()))
}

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
