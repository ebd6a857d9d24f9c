package loadgen

import "sync/atomic"

var (
	// hedgeLimit's burst covers the requests that are waiting for a machine when it stops responding.
	hedgeLimit = budgetLimit{requestsPerUse: 20, burstCount: 500}
	probeLimit = budgetLimit{requestsPerUse: 100, burstCount: 500}
	// singleRequestProbeLimit applies to a node with one unanswered request, which is usually a cold read.
	// It leaves half of probeLimit's burst for nodes with several.
	singleRequestProbeLimit = budgetLimit{probeLimit.requestsPerUse, probeLimit.burstCount / 2}
)

// budgetLimit allows burstCount uses at once, and then one per requestsPerUse requests.
type budgetLimit struct{ requestsPerUse, burstCount int64 }

// requestBudget limits hedges or health probes to a share of the requests, as a load balancer's retry
// budget does. When the generator's own link is congested every node looks silent, and unlimited hedges
// and probes would double the load (journal/scale.md). The zero value is a full budget.
type requestBudget struct {
	deficitRequestCount atomic.Int64
}

func (budget *requestBudget) recordRequest() {
	if budget.deficitRequestCount.Load() > 0 {
		budget.deficitRequestCount.Add(-1)
	}
}

func (budget *requestBudget) canUse(limit budgetLimit) bool {
	return budget.deficitRequestCount.Load() < limit.burstCount*limit.requestsPerUse
}

// tryUse charges one use to the budget. Concurrent callers can exceed the burst by one use each.
func (budget *requestBudget) tryUse(limit budgetLimit) bool {
	if !budget.canUse(limit) {
		return false
	}
	budget.deficitRequestCount.Add(limit.requestsPerUse)
	return true
}
