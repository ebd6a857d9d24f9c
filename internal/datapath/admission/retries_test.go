package admission

import "testing"

func TestRetryBudgetAllowsABurstAndThenAShare(t *testing.T) {
	const requestCount = 10_000
	var budget retryBudget
	for range requestCount { // Unused credit does not accumulate.
		budget.CountRequest()
	}
	hedgeCount := 0
	for range requestCount {
		if budget.CountRequest(); budget.TrySpendRetry() {
			hedgeCount++
		}
	}
	if expectedCount := requestCount/requestsPerRetry + maxRetryBurst; hedgeCount < expectedCount-1 || hedgeCount > expectedCount+1 {
		t.Errorf("hedgeCount=%d expectedCount=%d", hedgeCount, expectedCount)
	}
}
