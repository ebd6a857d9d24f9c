package eventloop

import (
	"testing"
	"time"
)

// Each client of the model sends its next request as soon as it has a response.
func TestBacklogOfAnyLengthLeavesMostRequestsInTime(t *testing.T) {
	const serviceTime, requestCount = 20 * time.Microsecond, 500_000
	for _, clientCount := range []int{100, 1000, 10_000, 100_000} {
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
			if queueTime > LateQueueTime {
				lateCount++
			}
			servedCount++
			loop.now += serviceTime
		}
		maxQueueTime, maxLateCount := time.Duration(clientCount)*serviceTime, 0
		if maxQueueTime > LateQueueTime {
			maxQueueTime *= 8
			maxLateCount = requestCount * 13 / 100
		}
		if longestQueueTime > maxQueueTime || lateCount > maxLateCount {
			t.Errorf("clientCount=%d longestQueueTime=%v lateCount=%d", clientCount, longestQueueTime, lateCount)
		}
	}
}
