package peer

import (
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

const (
	// lingerShare is the time between two batches, as a share of the round trip that a rebuild takes anyway.
	lingerShare = 0.45
	// maxLingerInterval covers a round trip of seconds, which a handshake with a paused node has measured.
	maxLingerInterval = 50 * time.Millisecond
)

// GetLingerInterval returns the Options.LingerInterval of the small shard requests of a rebuild in group.
func (view View) GetLingerInterval(group uint32) time.Duration {
	return min(time.Duration(lingerShare*float64(view.GetCrossRegionRoundTrip(group))), maxLingerInterval)
}

type lingeringCall interface{ sendRequest() }

// lingerQueue holds the requests of one loop's next batch. A batch leaves one interval after the previous one, so on an
// idle loop it leaves in the turn of its first request.
type lingerQueue struct {
	calls       []lingeringCall
	timer       eventloop.Timer
	interval    time.Duration
	nextBatchAt eventloop.Instant
}

func (queue *lingerQueue) addCall(loop *eventloop.Loop, call lingeringCall, interval time.Duration) {
	if len(queue.calls) == 0 {
		queue.interval = interval
		queue.timer.Task = queue
		loop.SetTimer(&queue.timer, min(queue.nextBatchAt, loop.GetTime()+interval))
	}
	queue.calls = append(queue.calls, call)
}

// RunOnLoop sends the batch.
func (queue *lingerQueue) RunOnLoop(loop *eventloop.Loop) {
	queue.nextBatchAt = loop.GetTime() + queue.interval
	for _, call := range queue.calls {
		call.sendRequest()
	}
	clear(queue.calls)
	queue.calls = queue.calls[:0]
}

// GetLingerDelay returns for how long a request with interval would linger if loop started it now.
func (view View) GetLingerDelay(loop *eventloop.Loop, interval time.Duration) time.Duration {
	return min(max(view.network.lingerQueues[loop.GetIndex()].nextBatchAt-loop.GetTime(), 0), interval)
}
