package retrybudget

import (
	"testing"
	"time"
)

func TestFewRetriesFollowTheEndOfAnOverload(t *testing.T) {
	const operationCount, operationInterval = 200_000, 100 * time.Microsecond
	var budget Budget
	startedAt := time.Now()
	endedAt := startedAt.Add(operationCount * operationInterval)
	var earlyCount, lateCount int
	for now := startedAt; now.Before(endedAt); now = now.Add(operationInterval) {
		budget.CountOperation()
		if delay, isReserved := budget.ReserveRetry(now); isReserved && now.Add(delay).After(endedAt) {
			lateCount++
		} else if isReserved {
			earlyCount++
		}
	}
	if maxLateCount := int(maxBudgetDelay / Interval); lateCount > maxLateCount || earlyCount < operationCount/OperationsPerRetry {
		t.Errorf("lateCount=%d maxLateCount=%d earlyCount=%d operationCount=%d", lateCount, maxLateCount, earlyCount, operationCount)
	}
}
