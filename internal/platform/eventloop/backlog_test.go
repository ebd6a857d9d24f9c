package eventloop

import (
	"slices"
	"testing"
	"time"
)

func TestLateClientsYieldToTimelyOnesUntilTheirLimit(t *testing.T) {
	for _, testCase := range []struct{ queueTimes, expectedOrder []time.Duration }{
		{[]time.Duration{lateQueueTime, 2, 1}, []time.Duration{lateQueueTime, 2, 1}},
		{[]time.Duration{2 * lateQueueTime, 2, 1}, []time.Duration{1, 2, 2 * lateQueueTime}},
		{[]time.Duration{maxQueueTime, 2 * lateQueueTime, 1}, []time.Duration{maxQueueTime, 1, 2 * lateQueueTime}},
	} {
		loop := &Loop{poller: &poller{}, now: time.Hour}
		for _, queueTime := range testCase.queueTimes {
			loop.poller.clients.pushLast(readyClient{readySince: loop.now - queueTime})
		}
		var order []time.Duration
		for loop.hasReadyClients() {
			order = append(order, loop.now-loop.takeReadyClient().readySince)
		}
		if !slices.Equal(order, testCase.expectedOrder) {
			t.Errorf("order=%v expectedOrder=%v", order, testCase.expectedOrder)
		}
	}
}
