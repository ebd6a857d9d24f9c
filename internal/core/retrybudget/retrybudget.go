// Package retrybudget limits the retries of a client. The Go client and the load generator share it.
package retrybudget

import (
	"sync"
	"time"
)

// The budget allows a burst of retries, and then one in Interval and one per OperationsPerRetry.
const (
	BurstCount         = 100
	Interval           = 50 * time.Millisecond
	OperationsPerRetry = 5
	// maxBudgetDelay is the longest that a retry waits for the budget. It lets a pool of 200 workers keep every attempt.
	maxBudgetDelay = 10 * time.Second
)

// Budget limits the retries of all of a client's operations after a 503, which would otherwise multiply the load
// of an overloaded cluster. The zero value is full, and is safe for concurrent use.
type Budget struct {
	mutex  sync.Mutex
	fullAt time.Time // When the spent retries will have been earned again.
	// Delayed retries start at least Interval apart. If the operations of an overload earned them too, a fifth of its load
	// would return after maxBudgetDelay.
	lastDelayedRetryAt time.Time
}

// CountOperation counts a first attempt, which earns a fraction of a retry.
func (budget *Budget) CountOperation() {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.fullAt = budget.fullAt.Add(-Interval / OperationsPerRetry)
}

// HasRoom reports whether ReserveRetry would return no delay.
func (budget *Budget) HasRoom(now time.Time) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return budget.fullAt.Sub(now) <= (BurstCount-1)*Interval
}

// ReserveRetry returns how long a retry must wait, unless that exceeds maxBudgetDelay.
func (budget *Budget) ReserveRetry(now time.Time) (delay time.Duration, isReserved bool) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	debt := max(budget.fullAt.Sub(now), 0) + Interval
	delay = max(debt-BurstCount*Interval, 0)
	if delay > 0 {
		delay = max(delay, budget.lastDelayedRetryAt.Add(Interval).Sub(now))
		if delay > maxBudgetDelay {
			return 0, false
		}
		budget.lastDelayedRetryAt = now.Add(delay)
	}
	budget.fullAt = now.Add(debt)
	return delay, true
}
