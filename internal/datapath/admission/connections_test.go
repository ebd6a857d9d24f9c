package admission

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

func TestConnectionsAreLimitedOnlyWhileClientsAreLate(t *testing.T) {
	var budget connectionBudget
	var now time.Duration
	for _, phase := range []struct {
		queueTime                           time.Duration
		eventsPerSecond, minCount, maxCount int
	}{
		{eventloop.LateQueueTime, 0, 10_000, 10_000},
		{time.Second, 0, maxConnectionBurst, maxConnectionBurst + minConnectionsPerSecond},
		{time.Second, 0, minConnectionsPerSecond - 1, minConnectionsPerSecond + 1},
		{time.Second, 64_000, 1000, 1021},
		{0, 0, 9000, 10_000},
	} {
		admittedCount := 0
		for range 100 {
			now += 10 * time.Millisecond
			budget.addSample(now, phase.queueTime, phase.eventsPerSecond/100)
			budget.addSample(now, 0, 0) // Another loop is idle.
			for range 100 {
				if budget.trySpendConnection(now) {
					admittedCount++
				}
			}
		}
		if admittedCount < phase.minCount || admittedCount > phase.maxCount {
			t.Errorf("phase=%+v admittedCount=%d", phase, admittedCount)
		}
	}
}

func TestSingleStallIsNoLastingBacklog(t *testing.T) {
	for stallPeriod, expectsBacklog := range map[time.Duration]bool{50 * time.Millisecond: true, 500 * time.Millisecond: false} {
		var budget connectionBudget
		for now := stallPeriod; now <= time.Second; now += stallPeriod {
			budget.addSample(now, 80*time.Millisecond, 0)
		}
		if budget.hasLastingBacklog(time.Second) != expectsBacklog {
			t.Errorf("stallPeriod=%v expectsBacklog=%t", stallPeriod, expectsBacklog)
		}
	}
}
