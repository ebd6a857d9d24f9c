package loadgen

import "sync/atomic"

const (
	requestsPerHedge = 20
	// maxHedgeBurst covers the requests that are waiting for a machine when it stops responding.
	maxHedgeBurst = 500
)

// hedgeBudget limits hedges to one per requestsPerHedge requests, as a load balancer's retry budget
// does. When the generator's own link is congested every node looks silent, and unlimited hedges
// and probes would double the load (journal/scale.md). The zero value is a full budget.
type hedgeBudget struct {
	deficitRequestCount atomic.Int64
}

func (budget *hedgeBudget) recordRequest() {
	if budget.deficitRequestCount.Load() > 0 {
		budget.deficitRequestCount.Add(-1)
	}
}

func (budget *hedgeBudget) canHedge() bool {
	return budget.deficitRequestCount.Load() < maxHedgeBurst*requestsPerHedge
}

// tryHedge charges one hedge to the budget. Concurrent callers can exceed the burst by one hedge each.
func (budget *hedgeBudget) tryHedge() bool {
	if !budget.canHedge() {
		return false
	}
	budget.deficitRequestCount.Add(requestsPerHedge)
	return true
}
