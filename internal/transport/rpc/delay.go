package rpc

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"
)

// maxDelay caps Request.Delay. The Transport's clock starts at a multiple of it on the wall clock.
const maxDelay = 1024 * time.Millisecond

// getTick rounds a delay down to a power of two in milliseconds, or to 0. The ticks of all delays
// therefore coincide, and processes with synchronized clocks send at the same time, so that each
// receiver handles the frames of many peers in one wake-up.
func getTick(delay time.Duration) time.Duration {
	if delay < time.Millisecond {
		return 0
	}
	return time.Millisecond << (bits.Len64(uint64(min(delay, maxDelay).Milliseconds())) - 1)
}

// getFlushDeadline returns the next multiple of tick, or 0 for no delay.
func getFlushDeadline(now instant, tick time.Duration) instant {
	if tick == 0 {
		return 0
	}
	return roundUp(now+1, tick)
}

// delayedFlusher flushes the connections whose delayed frames are due, all in one wake-up.
type delayedFlusher struct {
	alarm       *alarm
	mutex       sync.Mutex
	connections []*connection
}

func (flusher *delayedFlusher) add(delayed *connection, deadline instant) {
	if flushAt := instant(delayed.flushAt.Load()); flushAt != 0 && flushAt <= deadline {
		return
	}
	flusher.mutex.Lock()
	if flushAt := instant(delayed.flushAt.Load()); flushAt == 0 || deadline < flushAt {
		delayed.flushAt.Store(int64(deadline))
	}
	if !delayed.isDelayed {
		delayed.isDelayed, flusher.connections = true, append(flusher.connections, delayed)
	}
	flusher.mutex.Unlock()
	flusher.alarm.set(deadline)
}

func (flusher *delayedFlusher) run(ctx context.Context) {
	var due []*connection
	for {
		if _, ok := flusher.alarm.wait(ctx); !ok {
			return
		}
		now := time.Since(flusher.alarm.origin)
		flusher.mutex.Lock()
		flusher.connections = slices.DeleteFunc(flusher.connections, func(delayed *connection) bool {
			flushAt := instant(delayed.flushAt.Load())
			if delayed.isDelayed = flushAt > now; delayed.isDelayed {
				flusher.alarm.set(flushAt)
			} else if flushAt != 0 {
				delayed.flushAt.Store(0)
				due = append(due, delayed)
			}
			return !delayed.isDelayed
		})
		flusher.mutex.Unlock()
		for _, delayed := range due {
			delayed.flush()
		}
		clear(due)
		due = due[:0]
	}
}
