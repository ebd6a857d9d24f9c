package health

import "time"

const (
	// minStarvedLateness exceeds two polls of an event loop, for which that may keep a process's only processor.
	minStarvedLateness = 15 * time.Millisecond
	// Two late timers within maxLateTimerGap are starvation. A single stall is over by the time that anyone could avoid it.
	maxLateTimerGap = 250 * time.Millisecond
	// starvationEndDelay is the time without such a pair after which the next one is a new onset.
	starvationEndDelay = 3 * time.Second
)

// Starvation finds, from the lateness of a process's timers, when it begins to lack a core. The zero value is ready.
type Starvation struct {
	// Instants are offsets from one origin.
	pairDeadline, endAt time.Duration
}

// RecordTimer takes a timer that has run at now, and reports whether a period of starvation has just begun.
func (state *Starvation) RecordTimer(now, lateness time.Duration) (isOnset bool) {
	if lateness < minStarvedLateness {
		return false
	}
	if now-lateness < state.pairDeadline {
		isOnset = now >= state.endAt
		state.endAt = now + starvationEndDelay
	}
	state.pairDeadline = now + maxLateTimerGap
	return isOnset
}
