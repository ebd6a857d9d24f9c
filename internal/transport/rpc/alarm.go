package rpc

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// instant is a reading of the monotonic clock: the time since the Transport's origin.
type instant = time.Duration

const never instant = math.MaxInt64

// roundUp returns the first multiple of period that is not before value.
func roundUp(value, period time.Duration) time.Duration { return (value + period - 1).Truncate(period) }

// alarm is one timer that many goroutines share. Setting it is an atomic load unless that makes it
// earlier, so calls need no timers of their own.
type alarm struct {
	origin   time.Time
	mutex    sync.Mutex
	timer    *time.Timer
	deadline atomic.Int64 // an instant; written under mutex
}

func newAlarm(origin time.Time) *alarm {
	created := &alarm{origin: origin, timer: time.NewTimer(never)}
	created.deadline.Store(int64(never))
	return created
}

// set makes wait return no later than deadline.
func (alarm *alarm) set(deadline instant) {
	if int64(deadline) >= alarm.deadline.Load() {
		return
	}
	alarm.mutex.Lock()
	defer alarm.mutex.Unlock()
	if int64(deadline) < alarm.deadline.Load() {
		alarm.deadline.Store(int64(deadline))
		alarm.timer.Reset(deadline - time.Since(alarm.origin))
	}
}

// wait blocks until the deadline, clears it and returns it. ok is false once ctx has ended.
func (alarm *alarm) wait(ctx context.Context) (deadline instant, ok bool) {
	select {
	case <-ctx.Done():
		alarm.timer.Stop()
		return 0, false
	case <-alarm.timer.C:
	}
	alarm.mutex.Lock()
	defer alarm.mutex.Unlock()
	alarm.timer.Stop()
	return instant(alarm.deadline.Swap(int64(never))), true
}
