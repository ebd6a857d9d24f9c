package latency

import (
	"sync/atomic"
	"time"
)

// BudgetLimit allows BurstCount uses at once, and then one per RequestsPerUse requests and one per RefillInterval.
type BudgetLimit struct {
	BurstCount, RequestsPerUse int64
	RefillInterval             time.Duration
}

// Budget limits additional requests, such as hedges and probes, to a share of all. The zero value is full.
// Concurrent callers can exceed the burst by one use each.
type Budget struct {
	fullAt atomic.Int64 // the time at which the past uses will have been earned again, without further requests
}

// RecordRequest takes a request that is not charged to the budget.
func (budget *Budget) RecordRequest(limit BudgetLimit, now time.Duration) {
	if budget.fullAt.Load() > int64(now) {
		budget.fullAt.Add(-int64(limit.RefillInterval) / limit.RequestsPerUse)
	}
}

// TryUse charges one use, unless the budget is exhausted.
func (budget *Budget) TryUse(limit BudgetLimit, now time.Duration) bool {
	hasRoom := budget.fullAt.Load()-int64(now) <= (limit.BurstCount-1)*int64(limit.RefillInterval)
	if hasRoom {
		budget.chargeUses(1, limit, now)
	}
	return hasRoom
}

// chargeUses bounds the debt by twice the burst, so that the budget soon recovers after many concurrent losses.
func (budget *Budget) chargeUses(useCount int64, limit BudgetLimit, now time.Duration) {
	debt := max(budget.fullAt.Load()-int64(now), 0) + useCount*int64(limit.RefillInterval)
	budget.fullAt.Store(int64(now) + min(debt, 2*limit.BurstCount*int64(limit.RefillInterval)))
}
