package loadgen

import (
	"net/http"
	"testing"
	"testing/synctest"
)

func TestPreparationRetriesRefusalAndUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for status, expectedCount := range map[int]int{
			http.StatusServiceUnavailable: maxRetryCount + 1, http.StatusGatewayTimeout: maxRetryCount + 1, http.StatusUnauthorized: 1,
		} {
			attemptCount := 0
			err := retryTransient(t.Context(), func() error {
				attemptCount++
				return &statusError{status: status}
			})
			if getStatus(err) != status || attemptCount != expectedCount {
				t.Errorf("status=%d err=%v attemptCount=%d expectedCount=%d", status, err, attemptCount, expectedCount)
			}
		}
	})
}
