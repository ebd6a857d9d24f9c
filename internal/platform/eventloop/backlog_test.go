package eventloop

import (
	"testing"
	"time"
)

// Each client takes 100 µs, and sends its next request at once.
func TestLateClientsYieldToTimelyOnesUntilTheirLimit(t *testing.T) {
	const serviceTime, requestCount = 100 * time.Microsecond, 100_000
	for _, testCase := range []struct {
		clientCount    int
		maxWait        time.Duration
		minTimelyShare float64
	}{{200, 20 * time.Millisecond, 1}, {1500, maxQueueTime, 0.5}, {6000, maxOverloadQueueTime, 0.5}} {
		loop := &Loop{poller: &poller{}}
		var maxWait time.Duration
		timelyCount := 0
		for index := range 2 * requestCount {
			loop.poller.clients.pushLast(readyClient{readySince: loop.now})
			if loop.poller.clients.getLength() < testCase.clientCount {
				loop.poller.clients.pushLast(readyClient{readySince: loop.now})
			}
			wait := loop.now - loop.takeReadyClient().readySince
			loop.now += serviceTime
			if index >= requestCount {
				maxWait = max(maxWait, wait)
				if wait <= lateQueueTime {
					timelyCount++
				}
			}
		}
		if maxWait > testCase.maxWait+time.Millisecond || float64(timelyCount) < testCase.minTimelyShare*requestCount {
			t.Errorf("testCase=%+v maxWait=%v timelyCount=%d", testCase, maxWait, timelyCount)
		}
	}
}
