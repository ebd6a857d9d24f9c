package rpc

import "time"

// The failure detector, as pure functions. A connection with an outstanding call pings once it has
// been silent for a while, and the time without any answer to that ping decides the peer's Health.
const (
	// A call triggers a ping after the round trip plus a margin of silence. The margin grows with the
	// time for which the peer has proved alive during the call, so a slow handler causes few pings.
	minPingMargin = 20 * time.Millisecond
	maxPingMargin = 500 * time.Millisecond

	// Silence after the ping. With minPingMargin, unresponsiveSilence makes the round trip plus 300 ms.
	suspectMargin       = 10 * time.Millisecond
	unresponsiveSilence = 280 * time.Millisecond
	downSilence         = 3 * time.Second

	// maxSilenceStep is the longest time between checks of an unanswered ping, and so the most that one
	// pause of this process can add to a peer's silence.
	maxSilenceStep = 100 * time.Millisecond

	// See updateCongestion.
	congestionFactor    = 3
	maxCongestionSample = time.Second
	// handshakeMargin covers the computation of a handshake on a busy machine.
	handshakeMargin = 30 * time.Millisecond
	// assumedCrossRegionRoundTrip applies until the first handshake has measured the real one.
	assumedCrossRegionRoundTrip = 200 * time.Millisecond
)

// getPingDeadline returns when to ping for a call whose delays have elapsed at dueAt, on a
// connection that last received bytes at heardAt.
func getPingDeadline(dueAt, heardAt instant, roundTrip time.Duration) instant {
	return max(dueAt, heardAt) + roundTrip + min(max(heardAt-dueAt, minPingMargin), maxPingMargin)
}

// classifySilence returns the health of a peer that has not answered a ping for silence, and the
// time after which to classify it again.
func classifySilence(silence, roundTrip time.Duration) (Health, time.Duration) {
	suspectSilence := min(roundTrip+suspectMargin, downSilence)
	thresholds := [...]time.Duration{
		HealthResponsive:   suspectSilence,
		HealthSuspect:      max(suspectSilence, unresponsiveSilence),
		HealthUnresponsive: downSilence,
	}
	for health, threshold := range thresholds {
		if silence < threshold {
			return Health(health), min(threshold-silence, maxSilenceStep)
		}
	}
	return HealthDown, 0
}

// getHandshakeAllowance returns the part of a dial that is not silence: the round trips of TCP and TLS.
func getHandshakeAllowance(roundTrip time.Duration, isCrossRegion bool) time.Duration {
	if roundTrip == 0 && isCrossRegion {
		roundTrip = assumedCrossRegionRoundTrip
	}
	return 2*roundTrip + handshakeMargin
}

// updateCongestion averages the time by which pongs have exceeded the round trip. A process that
// receives late pongs from every peer is in an overloaded cluster, not among failed peers, and hedges and
// failovers would only add to the load. So congestionFactor times this average is not silence.
func updateCongestion(average, excess time.Duration) time.Duration {
	return average + (min(max(excess, 0), maxCongestionSample)-average)/16
}

// updateRoundTrip follows a lower sample at once and a higher one slowly, so the estimate stays near
// the minimum and still follows a changed route.
func updateRoundTrip(estimate, sample time.Duration) time.Duration {
	if estimate == 0 || sample < estimate {
		return max(sample, 1)
	}
	return estimate + min(sample-estimate, estimate)/16
}
