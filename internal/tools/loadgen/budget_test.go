package loadgen

import "testing"

func TestHedgeBudgetAllowsOneBurstAndThenAFixedShare(t *testing.T) {
	const requestCount = 100_000
	var budget requestBudget
	for range requestCount { // A period without hedges accumulates no more than the burst.
		budget.recordRequest()
	}
	hedgeCount := 0
	for range requestCount {
		if budget.tryUse(hedgeLimit) {
			hedgeCount++
		}
		budget.recordRequest()
	}
	if expectedCount := 500 + requestCount/20; hedgeCount != expectedCount {
		t.Errorf("hedgeCount=%d, expectedCount=%d", hedgeCount, expectedCount)
	}
}

func TestSingleRequestsLeaveHalfOfTheProbeBurst(t *testing.T) {
	var budget requestBudget
	countUses := func(limit budgetLimit, requestCount int) (useCount int) {
		for range requestCount {
			budget.recordRequest()
			if budget.tryUse(limit) {
				useCount++
			}
		}
		return useCount
	}
	if useCount := countUses(singleRequestProbeLimit, 100_000); useCount != 250+1000 {
		t.Errorf("useCount=%d, expected the burst of 250 and one per 100 requests", useCount)
	}
	if useCount := countUses(probeLimit, 200); useCount != 200 {
		t.Errorf("useCount=%d: the smaller burst consumed the reserve", useCount)
	}
}
