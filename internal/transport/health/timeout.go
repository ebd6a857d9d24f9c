package health

import "time"

// handlerChecksPerTimeout bounds the lateness of a timeout on a busy connection to a quarter.
const handlerChecksPerTimeout = 4

// CallTimer decides when a call expires: after its timeout without a large message under way on its connection, or
// once its handler has run for the timeout. So a full link expires no call, and hides no blocked handler.
//
// Instants are offsets from one origin. transferTime is the total time for which the connection has carried large messages.
type CallTimer struct {
	Timeout        time.Duration
	deadline       time.Duration // minus the transferTime at the start
	handlerCheckAt time.Duration
}

// StartCallTimer returns the timer of a call that starts now.
func StartCallTimer(timeout, now, transferTime time.Duration) CallTimer {
	return CallTimer{Timeout: timeout, deadline: now + timeout - transferTime, handlerCheckAt: now + timeout}
}

// IsExpired reports whether the call has expired by the caller's clock.
func (timer *CallTimer) IsExpired(now, transferTime time.Duration) bool {
	return now >= timer.deadline+transferTime
}

// StartHandlerCheck reports whether to ask the server now. Only it knows whether the call waits for the link or for its handler.
func (timer *CallTimer) StartHandlerCheck(now time.Duration) bool {
	if now < timer.handlerCheckAt {
		return false
	}
	timer.handlerCheckAt = now + timer.Timeout/handlerChecksPerTimeout
	return true
}

// GetNextCheck returns the earliest instant at which IsExpired or StartHandlerCheck can be true.
func (timer *CallTimer) GetNextCheck(transferTime time.Duration) time.Duration {
	return min(timer.deadline+transferTime, timer.handlerCheckAt)
}
