package eventloop

import "time"

const (
	// Newer clients overtake one that has waited for lateQueueTime, until it has waited for maxQueueTime. A proxy repeats
	// a read after 500 ms, which would add to the load.
	lateQueueTime = 30 * time.Millisecond
	maxQueueTime  = 350 * time.Millisecond
	// maxOverloadQueueTime applies while no order could meet maxQueueTime. It is within a player's timeout.
	maxOverloadQueueTime = 1500 * time.Millisecond
)

// backlogMeter compares the number of ready clients with the rate at which the loop serves them.
type backlogMeter struct {
	startedAt    Instant
	servedCount  int  // Since startedAt.
	isOverloaded bool // Serving all ready clients would take longer than maxQueueTime.
}

func (meter *backlogMeter) countClient(now Instant, readyCount int) {
	meter.servedCount++
	if elapsed := now - meter.startedAt; elapsed >= maxQueueTime {
		drainTime := elapsed / time.Duration(meter.servedCount) * time.Duration(readyCount)
		*meter = backlogMeter{startedAt: now, isOverloaded: drainTime > maxQueueTime}
	}
}

// takeReadyClient serves the newest client first while the oldest is late anyway. In arrival order, a backlog would
// make every client late.
func (loop *Loop) takeReadyClient() readyClient {
	clients := &loop.poller.clients
	loop.backlog.countClient(loop.now, clients.getLength())
	limit := maxQueueTime
	if loop.backlog.isOverloaded {
		limit = maxOverloadQueueTime
	}
	if queueTime := loop.now - clients.getFirst().readySince; queueTime > lateQueueTime && queueTime < limit {
		return clients.popLast()
	}
	return clients.popFirst()
}
