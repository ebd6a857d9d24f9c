package health

import "sync/atomic"

const (
	// requestsPerHedge allows hedges for a fifth of all requests: twice the share of one node in the smallest
	// cell. When every peer is slow, hedges would otherwise double the load that made them so.
	requestsPerHedge = 5
	maxHedgeBurst    = 32
)

// HedgeBudget limits the hedges that lose to a share of the requests. The zero value is full, and is safe for concurrent use.
type HedgeBudget struct {
	debt atomic.Int64 // In requests.
}

// AddRequest earns a fraction of a hedge.
func (budget *HedgeBudget) AddRequest() {
	if budget.debt.Load() > 0 {
		budget.debt.Add(-1)
	}
}

// TrySpend reports whether one more hedge is allowed, and if so counts it.
func (budget *HedgeBudget) TrySpend() bool {
	if budget.debt.Load() >= maxHedgeBurst*requestsPerHedge {
		return false
	}
	budget.debt.Add(requestsPerHedge)
	return true
}

// RefundHedge returns the cost of a hedge that has beaten the late request. So one slow peer never exhausts the budget.
func (budget *HedgeBudget) RefundHedge() {
	budget.debt.Store(max(budget.debt.Load()-requestsPerHedge, 0))
}
