package loadgen

import "testing"

func TestHedgeBudgetAllowsOneBurstAndThenAFixedShare(t *testing.T) {
	const requestCount = 100_000
	var budget hedgeBudget
	for range requestCount { // A period without hedges accumulates no more than the burst.
		budget.recordRequest()
	}
	hedgeCount := 0
	for range requestCount {
		if budget.tryHedge() {
			hedgeCount++
		}
		budget.recordRequest()
	}
	if expectedCount := maxHedgeBurst + requestCount/requestsPerHedge; hedgeCount != expectedCount {
		t.Errorf("hedgeCount=%d, expectedCount=%d", hedgeCount, expectedCount)
	}
}
