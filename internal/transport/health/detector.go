// Package health judges peers from their responses, without I/O: whether a peer answers at all
// (detector.go), how long answers usually take (latency.go), whether one peer is stalled (record.go), and when
// a call expires (timeout.go).
//
// Invariant: these judgments affect cost only. No durability decision depends on them.
package health

import "time"

// State is the failure detector's verdict on one peer. Larger is worse.
//
// A connection with an outstanding call sends a ping once it has received nothing for a while. The
// time without any response after that ping decides the State.
type State uint8

const (
	// Responsive is also the state of a peer that was never contacted.
	Responsive State = iota
	// Suspect means that a ping has been unanswered for the round trip plus suspectMargin.
	Suspect
	// Unresponsive means that a ping has been unanswered for UnresponsiveTimeout.
	Unresponsive
	// Down means that a dial failed, a connection broke, or a ping has been unanswered for DownTimeout.
	// Calls fail at once until the peer answers, or a background probe succeeds.
	Down
)

// String returns the lower-case name of the state.
func (state State) String() string {
	return [...]string{"responsive", "suspect", "unresponsive", "down"}[state]
}

const (
	// A call triggers a ping after the round trip plus a margin. The margin grows with the time for which
	// the peer has kept responding during the call, so a slow handler causes few pings.
	minPingMargin = 20 * time.Millisecond
	maxPingMargin = 500 * time.Millisecond
	suspectMargin = 10 * time.Millisecond

	// DetectionDelay is the time after a response was due by which a local peer that has stopped is
	// Suspect. It includes the resolution of the transport's timer.
	DetectionDelay = 3 * (minPingMargin + suspectMargin) / 2
	// UnresponsiveTimeout and DownTimeout count from the ping.
	UnresponsiveTimeout = 280 * time.Millisecond
	DownTimeout         = 3 * time.Second

	// maxCheckInterval is the longest time between checks of an unanswered ping, and so the most that one
	// pause of this process can add to the wait that a peer is blamed for.
	maxCheckInterval = 100 * time.Millisecond

	// handshakeMargin covers the computation of a handshake on a busy machine.
	handshakeMargin = 30 * time.Millisecond
	// assumedCrossRegionRoundTrip applies until the first handshake has measured the real one.
	assumedCrossRegionRoundTrip = 200 * time.Millisecond
)

// GetPingDeadline returns when to ping for a call whose handler should have finished at dueAt, on a
// connection that last received bytes at lastReceivedAt. All three are offsets from one origin.
func GetPingDeadline(dueAt, lastReceivedAt, roundTrip time.Duration) time.Duration {
	return max(dueAt, lastReceivedAt) + roundTrip + min(max(lastReceivedAt-dueAt, minPingMargin), maxPingMargin)
}

// ClassifyWait returns the state of a peer that has not answered a ping for waitTime, and the time after
// which to classify it again.
func ClassifyWait(waitTime, roundTrip time.Duration) (State, time.Duration) {
	suspectTimeout := min(roundTrip+suspectMargin, DownTimeout)
	timeouts := [...]time.Duration{
		Responsive:   suspectTimeout,
		Suspect:      max(suspectTimeout, UnresponsiveTimeout),
		Unresponsive: DownTimeout,
	}
	for state, timeout := range timeouts {
		if waitTime < timeout {
			return State(state), min(timeout-waitTime, maxCheckInterval)
		}
	}
	return Down, 0
}

// GetHandshakeAllowance returns the time that a dial to a healthy peer takes: the round trips of TCP and TLS.
func GetHandshakeAllowance(roundTrip time.Duration, isCrossRegion bool) time.Duration {
	if roundTrip == 0 && isCrossRegion {
		roundTrip = assumedCrossRegionRoundTrip
	}
	return 2*roundTrip + handshakeMargin
}

// UpdateRoundTrip follows a lower sample at once and a higher one slowly, so the estimate stays near
// the minimum and still follows a changed route.
func UpdateRoundTrip(estimate, sample time.Duration) time.Duration {
	if estimate == 0 || sample < estimate {
		return max(sample, 1)
	}
	return estimate + min(sample-estimate, estimate)/16
}

// QueueDelay is the moving average of the time by which pongs have exceeded the round trip. A process
// that receives late pongs from every peer is behind a full link or in an overloaded cluster, and
// failovers would only add to the load.
type QueueDelay time.Duration

// AddSample returns the average after a pong that was late by excess.
func (average QueueDelay) AddSample(excess time.Duration) QueueDelay {
	return average + (QueueDelay(min(max(excess, 0), time.Second))-average)/16
}

// GetAllowance returns the part of a wait for which no peer is blamed.
func (average QueueDelay) GetAllowance() time.Duration {
	return toleranceFactor * time.Duration(average)
}
