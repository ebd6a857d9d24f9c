// Package clock measures elapsed time across a suspend of the machine.
//
// time.Since reads the monotonic clock, which stops during a suspend. The wall clock does not: the
// kernel adds the suspended time to it, and a resumed virtual machine gets it stepped by its
// hypervisor or by NTP, which CLOCK_BOOTTIME would miss. The wall clock alone could be set back, so
// both are read.
package clock

import "time"

// Clock reads the monotonic clock and a wall clock. The zero value uses those of the system.
type Clock struct {
	// GetWallOffset, if set, is added to the wall clock. A simulation raises it to model a suspend.
	GetWallOffset func() time.Duration
	// AwaitResume, if set, blocks while a simulation pauses the process, whose timers it cannot stop.
	AwaitResume func()
}

// WaitUntilResumed makes a loop that detects pauses stand still during a simulated one, as it does during a real one.
func (clock Clock) WaitUntilResumed() {
	if clock.AwaitResume != nil {
		clock.AwaitResume()
	}
}

// Instant is one reading of both clocks.
type Instant struct{ monotonic, wall time.Time }

// GetWallTime returns the reading of the wall clock.
func (instant Instant) GetWallTime() time.Time { return instant.wall }

// GetInstant reads both clocks.
func (clock Clock) GetInstant() Instant {
	now := time.Now()
	wall := now.Round(0) // Strips the monotonic reading.
	if clock.GetWallOffset != nil {
		wall = wall.Add(clock.GetWallOffset())
	}
	return Instant{monotonic: now, wall: wall}
}

// GetElapsed returns the longer of the two clocks' durations since start.
func (clock Clock) GetElapsed(start Instant) time.Duration {
	end := clock.GetInstant()
	return max(end.monotonic.Sub(start.monotonic), end.wall.Sub(start.wall))
}

// GetSuspendedTime returns by how much the wall clock has outrun the monotonic clock from start to end.
func GetSuspendedTime(start, end Instant) time.Duration {
	return max(0, end.wall.Sub(start.wall)-end.monotonic.Sub(start.monotonic))
}
