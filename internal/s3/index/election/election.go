// Package election decides which gateway is the writer of the S3 index. The caller passes the time and performs the I/O.
package election

import "time"

// The election affects only availability. Safety comes from the fence at the start of each of the
// writer's transactions, so a process may claim the lease at any time.
const (
	LeaseDuration      = 3 * time.Second
	LeaseRenewalPeriod = 500 * time.Millisecond
	// A candidate waits for claimRoundTripCount of its round trips to the database, so that a near one wins.
	claimRoundTripCount = 10
	// A writer whose round trip exceeds maxWriterRoundTrip resigns after remoteWriterTerm.
	maxWriterRoundTrip = 20 * time.Millisecond
	remoteWriterTerm   = time.Minute
)

// Lease is the writer's entry in the head. It contains no time, so clocks need not agree.
type Lease struct {
	// WriterID is 0 after a resignation.
	WriterID     int64
	RenewalCount int64
}

// State decides when one process claims or resigns the lease. It performs no I/O.
type State struct {
	ProcessID int64
	// ObservedLease has been unchanged from firstObservedAt to lastObservedAt.
	ObservedLease   Lease
	firstObservedAt time.Time
	lastObservedAt  time.Time
	roundTrip       time.Duration
	// expiryCount is the number of consecutive leases that have expired and been replaced, since the last renewal.
	expiryCount int
}

// ObserveLease records a read of the head that took roundTrip.
func (e *State) ObserveLease(current Lease, roundTrip time.Duration, now time.Time) {
	isFirst := e.lastObservedAt.IsZero()
	if isFirst || current != e.ObservedLease {
		hasExpired := e.ObservedLease.WriterID != 0 && e.lastObservedAt.Sub(e.firstObservedAt) >= LeaseDuration
		if e.expiryCount++; !hasExpired || current.RenewalCount != e.ObservedLease.RenewalCount+1 {
			e.expiryCount = 0
		}
		e.ObservedLease = current
		e.firstObservedAt = now
	}
	e.lastObservedAt = now
	// The estimate rises slowly, so that it follows the distance to the database rather than its load.
	if !isFirst {
		roundTrip = min(roundTrip, e.roundTrip+time.Millisecond)
	}
	e.roundTrip = roundTrip
}

// ShouldClaim reports whether the process should try to replace ObservedLease.
func (e *State) ShouldClaim(now time.Time) bool {
	claimDelay := claimRoundTripCount * e.roundTrip
	switch e.ObservedLease.WriterID {
	case e.ProcessID:
		return true
	case 0:
		return now.Sub(e.firstObservedAt) >= claimDelay
	default:
		return e.lastObservedAt.Sub(e.firstObservedAt) >= LeaseDuration+claimDelay
	}
}

// HasOnlyCanceledClaims reports whether the previous winner never renewed its lease. A claim that waits for a synchronous
// standby becomes visible when it is canceled, and so keeps the other gateways from meeting the stall themselves.
func (e *State) HasOnlyCanceledClaims() bool { return e.expiryCount >= 2 }

// ShouldResign reports whether the writer is far from the database, and has served for remoteWriterTerm.
func (e *State) ShouldResign(termDuration time.Duration) bool {
	return e.roundTrip > maxWriterRoundTrip && termDuration >= remoteWriterTerm
}

// HasOtherWriter reports whether ObservedLease names another process.
func (e *State) HasOtherWriter() bool {
	return e.ObservedLease.WriterID != 0 && e.ObservedLease.WriterID != e.ProcessID
}
