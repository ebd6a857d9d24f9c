package index

import "time"

// The election affects only availability. Safety comes from the fence at the start of each of the
// writer's transactions, so a process may claim the lease at any time.
const (
	leaseDuration      = 3 * time.Second
	leaseRenewalPeriod = 500 * time.Millisecond
	// A candidate waits for claimRoundTripCount of its round trips to the database, so that a near one wins.
	claimRoundTripCount = 10
	// A writer whose round trip exceeds maxWriterRoundTrip resigns after remoteWriterTerm.
	maxWriterRoundTrip = 20 * time.Millisecond
	remoteWriterTerm   = time.Minute
)

// lease is the writer's entry in the head. It contains no time, so clocks need not agree.
type lease struct {
	// writerID is 0 after a resignation.
	writerID     int64
	renewalCount int64
}

// election decides when one process claims or resigns the lease. It performs no I/O.
type election struct {
	processID int64
	// observedLease has been unchanged from firstObservedAt to lastObservedAt.
	observedLease   lease
	firstObservedAt time.Time
	lastObservedAt  time.Time
	roundTrip       time.Duration
	// expiryCount is the number of consecutive leases that have expired and been replaced, since the last renewal.
	expiryCount int
}

// observeLease records a read of the head that took roundTrip.
func (e *election) observeLease(current lease, roundTrip time.Duration, now time.Time) {
	isFirst := e.lastObservedAt.IsZero()
	if isFirst || current != e.observedLease {
		hasExpired := e.observedLease.writerID != 0 && e.lastObservedAt.Sub(e.firstObservedAt) >= leaseDuration
		if e.expiryCount++; !hasExpired || current.renewalCount != e.observedLease.renewalCount+1 {
			e.expiryCount = 0
		}
		e.observedLease = current
		e.firstObservedAt = now
	}
	e.lastObservedAt = now
	// The estimate rises slowly, so that it follows the distance to the database rather than its load.
	if !isFirst {
		roundTrip = min(roundTrip, e.roundTrip+time.Millisecond)
	}
	e.roundTrip = roundTrip
}

func (e *election) shouldClaim(now time.Time) bool {
	claimDelay := claimRoundTripCount * e.roundTrip
	switch e.observedLease.writerID {
	case e.processID:
		return true
	case 0:
		return now.Sub(e.firstObservedAt) >= claimDelay
	default:
		return e.lastObservedAt.Sub(e.firstObservedAt) >= leaseDuration+claimDelay
	}
}

// hasOnlyCanceledClaims reports whether the previous winner never renewed its lease. A claim that waits for a synchronous
// standby becomes visible when it is canceled, and so keeps the other gateways from meeting the stall themselves.
func (e *election) hasOnlyCanceledClaims() bool { return e.expiryCount >= 2 }

func (e *election) shouldResign(termDuration time.Duration) bool {
	return e.roundTrip > maxWriterRoundTrip && termDuration >= remoteWriterTerm
}

func (e *election) hasOtherWriter() bool {
	return e.observedLease.writerID != 0 && e.observedLease.writerID != e.processID
}
