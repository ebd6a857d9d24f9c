package admission

import "sync/atomic"

const (
	// requestsPerRetry allows hedges and retries for a fifth of all requests: twice the share of one node in the smallest
	// cell. When every peer is slow, hedges would otherwise double the load that made them so.
	requestsPerRetry = 5
	maxRetryBurst    = 32
)

// retryBudget is a node's one budget for hedges and retries. The zero value is full.
type retryBudget struct {
	debt atomic.Int64 // In requests.
}

// CountRequest counts a first attempt, which earns a fraction of a retry.
func (budget *retryBudget) CountRequest() {
	if budget.debt.Load() > 0 {
		budget.debt.Add(-1)
	}
}

// TrySpendRetry reports whether one more hedge or retry is allowed, and if so counts it.
func (budget *retryBudget) TrySpendRetry() bool {
	if budget.debt.Load() >= maxRetryBurst*requestsPerRetry {
		return false
	}
	budget.debt.Add(requestsPerRetry)
	return true
}

// RefundRetry returns the cost of a hedge that has beaten the late request, so one slow peer never exhausts the budget.
func (budget *retryBudget) RefundRetry() {
	budget.debt.Store(max(budget.debt.Load()-requestsPerRetry, 0))
}
