package eventloop

import (
	"testing"
	"time"
)

// Each client of the model sends its next request as soon as it has a response. By Little's law the mean wait is the
// backlog in any order, so no order has a late share below 1/8 with a longest wait of 8 backlogs.
func TestBacklogOfAnyLengthLeavesMostRequestsInTime(t *testing.T) {
	const serviceTime, lateQueueTime = 20 * time.Microsecond, 30 * time.Millisecond
	for _, clientCount := range []int{100, 1000, 1500, 2000, 10_000, 100_000} {
		requestCount := max(500_000, 20*clientCount) // The run must outlast the longest wait that it allows.
		loop := &Loop{poller: &poller{}}
		for range clientCount {
			loop.poller.clients.pushLast(readyClient{})
		}
		var longestQueueTime time.Duration
		var lateCount, servedCount int
		for range requestCount {
			client, exists := loop.takeReadyClient(servedCount)
			if !exists {
				for range servedCount {
					loop.poller.clients.pushLast(readyClient{readySince: loop.now})
				}
				servedCount = 0
				client, _ = loop.takeReadyClient(servedCount)
			}
			queueTime := loop.now - client.readySince
			longestQueueTime = max(longestQueueTime, queueTime)
			if queueTime > lateQueueTime {
				lateCount++
			}
			servedCount++
			loop.now += serviceTime
		}
		if clients := &loop.poller.clients; !clients.isEmpty() { // The oldest is still waiting.
			longestQueueTime = max(longestQueueTime, loop.now-clients.getFirst().readySince)
		}
		maxQueueTime, maxLateCount := time.Duration(clientCount)*serviceTime, 0
		if maxQueueTime > lateQueueTime {
			maxQueueTime *= 8
			maxLateCount = requestCount * 13 / 100
		}
		if longestQueueTime > maxQueueTime || lateCount > maxLateCount {
			t.Errorf("clientCount=%d longestQueueTime=%v lateCount=%d", clientCount, longestQueueTime, lateCount)
		}
	}
}
