package chunkfetch

import (
	"context"
	"time"
)

// A video can become hot while the leader of its flight is queued among cold reads. The methods here keep its
// later readers from waiting there too.

// coldLeaderTimeout is the latency limit of a cold read, so a flight that lasts longer has probably met a queue.
const coldLeaderTimeout = 200 * time.Millisecond

// MarkCold is the leader's notice that it waits among cold reads.
func (flight *Flight) MarkCold() {
	flight.table.mutex.Lock()
	defer flight.table.mutex.Unlock()
	flight.isCold = true
}

// WaitUnlessCold is Wait for a request that has joined a table without retention. After coldLeaderTimeout it removes a cold flight from the table, and
// returns ErrAbandoned. The caller then leads another, under the video's present priority.
func (flight *Flight) WaitUnlessCold(ctx context.Context) error {
	for {
		select {
		case <-flight.done:
			return flight.Err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(coldLeaderTimeout):
			if flight.removeIfCold() {
				return ErrAbandoned
			}
		}
	}
}

func (flight *Flight) removeIfCold() bool {
	flight.table.mutex.Lock()
	defer flight.table.mutex.Unlock()
	if flight.isCold {
		flight.table.removeLocked(flight)
	}
	return flight.isCold
}

// MarkHot is the notice that a hot read waits for the flight.
func (flight *Flight) MarkHot() {
	flight.table.mutex.Lock()
	defer flight.table.mutex.Unlock()
	if flight.isHot = true; flight.onHot != nil {
		flight.onHot()
	}
}

// CancelWhenHot returns a context for the leader that also ends with MarkHot.
func (flight *Flight) CancelWhenHot(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	flight.table.mutex.Lock()
	defer flight.table.mutex.Unlock()
	if flight.onHot = cancel; flight.isHot {
		cancel()
	}
	return ctx, cancel
}
