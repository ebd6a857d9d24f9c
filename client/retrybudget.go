package client

import (
	"sync"
	"time"
)

// The budget allows a burst of retries, and then one in retryInterval and one per operationsPerRetry.
const (
	retryBurstCount    = 100
	retryInterval      = 50 * time.Millisecond
	operationsPerRetry = 5
	// maxBudgetDelay is the longest that a retry waits for the budget. It lets a pool of 200 workers keep every attempt.
	maxBudgetDelay = 10 * time.Second
)

// retryBudget limits the retries of all of a Client's operations after a 503, which would otherwise multiply the load
// of an overloaded cluster. The zero value is full, and is safe for concurrent use.
type retryBudget struct {
	mutex  sync.Mutex
	fullAt time.Time // When the spent retries will have been earned again.
}

func (budget *retryBudget) countOperation() {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.fullAt = budget.fullAt.Add(-retryInterval / operationsPerRetry)
}

// hasRoom reports whether reserveRetry would return no delay.
func (budget *retryBudget) hasRoom(now time.Time) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return budget.fullAt.Sub(now) <= (retryBurstCount-1)*retryInterval
}

// reserveRetry returns how long a retry must wait, unless that exceeds maxBudgetDelay.
func (budget *retryBudget) reserveRetry(now time.Time) (delay time.Duration, isReserved bool) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	debt := max(budget.fullAt.Sub(now), 0) + retryInterval
	delay = max(debt-retryBurstCount*retryInterval, 0)
	if delay > maxBudgetDelay {
		return 0, false
	}
	budget.fullAt = now.Add(debt)
	return delay, true
}
