package admission

import (
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

const (
	// maxConnectionBurst covers the connection pool of a proxy, so that its health checks never wait behind it.
	maxConnectionBurst = 1024
	// eventsPerConnection limits plain connections to about a tenth of the time of a loop, and those with TLS to a third.
	eventsPerConnection = 64
	// minConnectionsPerSecond is added to that rate, and refills the burst after a backlog.
	minConnectionsPerSecond = 20
	// backlogLifetime is several samples long, because the samples of idle loops are mixed with those of a late one.
	backlogLifetime = 100 * time.Millisecond
)

// connectionBudget limits new connections while clients are late on the existing ones. A client whose request waits
// opens another connection, which costs several hits. The zero value is full.
type connectionBudget struct {
	debt                                       float64 // In connections.
	updatedAt, backlogStartedAt, backlogEndsAt time.Duration
}

func (budget *connectionBudget) addSample(now, queueTime time.Duration, eventCount int) {
	budget.debt = max(budget.debt-float64(eventCount)/eventsPerConnection, 0)
	if queueTime > eventloop.LateQueueTime {
		if now >= budget.backlogEndsAt {
			budget.backlogStartedAt = now
		}
		budget.backlogEndsAt = now + backlogLifetime
	}
}

func (budget *connectionBudget) trySpendConnection(now time.Duration) bool {
	budget.debt = max(budget.debt-(now-budget.updatedAt).Seconds()*minConnectionsPerSecond, 0)
	budget.updatedAt = now
	if now >= budget.backlogEndsAt {
		return true
	}
	if budget.debt+1 > maxConnectionBurst {
		return false
	}
	budget.debt++
	return true
}

// hasLastingBacklog is false after a single stall.
func (budget *connectionBudget) hasLastingBacklog(now time.Duration) bool {
	return now < budget.backlogEndsAt && now-budget.backlogStartedAt > 2*backlogLifetime
}
