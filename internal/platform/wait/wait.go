// Package wait has the waits of background loops. Each of them ends with its context.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}

// Trigger wakes a background loop. Requests made while the loop is busy merge into one.
type Trigger chan struct{}

// NewTrigger returns a Trigger with no pending request.
func NewTrigger() Trigger { return make(Trigger, 1) }

// Fire requests one more iteration of the loop.
func (trigger Trigger) Fire() {
	select {
	case trigger <- struct{}{}:
	default:
	}
}

// Clear discards a pending request.
func (trigger Trigger) Clear() {
	select {
	case <-trigger:
	default:
	}
}

// Wait returns after a request or after timeout, and reports whether ctx is still active.
func (trigger Trigger) Wait(ctx context.Context, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-trigger:
	}
	return ctx.Err() == nil
}

// WaitForRequest is Wait without a timeout.
func (trigger Trigger) WaitForRequest(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-trigger:
	}
	return ctx.Err() == nil
}

// SleepUntilTick waits for the next multiple of period on the wall clock, and reports whether ctx is
// still active. Processes that send on the same tick wake their receiver once.
func SleepUntilTick(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, GetTimeUntilTick(period))
}

// GetTimeUntilTick returns the time until the next multiple of period on the wall clock.
func GetTimeUntilTick(period time.Duration) time.Duration {
	now := time.Now()
	return now.Truncate(period).Add(period).Sub(now)
}

// RunOnTicks calls action at each multiple of period on the wall clock until ctx ends. All loops whose periods are whole
// seconds so share one wake-up, which costs an idle process far more than their work.
func RunOnTicks(ctx context.Context, period time.Duration, action func()) {
	for SleepUntilTick(ctx, period) {
		action()
	}
}
