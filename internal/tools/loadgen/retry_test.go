package loadgen_test

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

func TestRetryingClientRepeatsOnlyRefusalsThreeTimes(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusGone} {
		t.Run(strconv.Itoa(status), func(t *testing.T) {
			f := newSmallFixture(t)
			f.interceptReads(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(status) })
			options := f.getOptions(loadgen.PatternCold, 50)
			options.Workload.HasRetries = true
			result := runWorkload(t, options)
			// A starved process adds retries after timeouts, which only these bounds tolerate.
			answeredCount := result.Failures["status "+strconv.Itoa(status)].Count
			isRetried := result.Client.RetryCount >= 3*answeredCount
			if answeredCount == 0 || isRetried != (status == http.StatusServiceUnavailable) || result.Summary.Goodput.FailedShare != 1 {
				t.Errorf("report:\n%s", loadgen.FormatReport(result))
			}
			if requestCount := result.Summary.Kinds["cold"].RequestCount; result.Client.RetryCount > 3*requestCount {
				t.Errorf("retryCount=%d requestCount=%d", result.Client.RetryCount, requestCount)
			}
		})
	}
}
