package loadgen

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/retrybudget"
	"github.com/coralreel/coralreel/internal/core/throttle"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func TestRetryBudgetLimitsOnlyTheRetriesAfterRefusals(t *testing.T) {
	// Without the passage of time, the budget allows its burst and the retries that wait for it for up to 10 s.
	const attemptCount, budgetedCount = 1000, retrybudget.BurstCount + int(10*time.Second/retrybudget.Interval)
	for _, testCase := range []struct {
		hasRetryBudget                    bool
		status, retryCount, expectedCount int
		minDelay                          time.Duration
	}{
		{true, http.StatusServiceUnavailable, 0, budgetedCount, 0},
		{true, http.StatusServiceUnavailable, 1, budgetedCount, time.Second},
		{true, http.StatusBadGateway, 0, attemptCount, firstPlayerRetryDelay / 2},
		{false, http.StatusServiceUnavailable, 0, attemptCount, firstPlayerRetryDelay / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &run{Options: Options{Workload: Workload{HasRetries: true, HasRetryBudget: testCase.hasRetryBudget}}}
			allowedCount, minDelay := 0, time.Hour
			for range attemptCount {
				if delay, isAllowed := r.reserveRetry(testCase.retryCount, &statusError{status: testCase.status}); isAllowed {
					allowedCount++
					minDelay = min(minDelay, delay)
				}
			}
			if allowedCount != testCase.expectedCount || minDelay < testCase.minDelay || minDelay > 3*testCase.minDelay {
				t.Errorf("testCase=%+v allowedCount=%d minDelay=%v", testCase, allowedCount, minDelay)
			}
		})
	}
}

func TestOnlyRefusalsOfAnOverloadStartTheThrottle(t *testing.T) {
	const viewCount = 100
	for detail, expectedCount := range map[string]int{httputil.OverloadDetailPrefix: throttle.MinLimit, "too few holders": viewCount} {
		synctest.Test(t, func(t *testing.T) {
			o := &operation{client: &client{createdAt: time.Now()}, region: new(region)}
			for range viewCount {
				o.finishThrottledView(&statusError{status: http.StatusServiceUnavailable, body: `{"detail":"` + detail + `"}`})
			}
			admittedCount := 0
			for admittedCount < viewCount && o.tryStartView(false) {
				admittedCount++
			}
			if admittedCount != expectedCount {
				t.Errorf("detail=%q admittedCount=%d expectedCount=%d", detail, admittedCount, expectedCount)
			}
		})
	}
}
