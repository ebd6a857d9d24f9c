package client

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/retrybudget"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func TestRefusedOperationsShareOneRetryBudget(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	for _, testCase := range []struct{ operationCount, minRequestCount int }{
		{64, 64 * defaultMaxAttempts},
		{5000, 6000},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, log := newSimulatedClient(t, 3, func(_ int, writer http.ResponseWriter, _ *http.Request) {
				httputil.WriteProblem(writer, http.StatusServiceUnavailable, "overloaded")
			})
			startedAt := time.Now()
			var operations sync.WaitGroup
			for range testCase.operationCount {
				operations.Go(func() {
					if err := c.Delete(t.Context(), id.String()); !errors.Is(err, ErrUnavailable) {
						t.Errorf("err=%v", err)
					}
				})
				time.Sleep(time.Millisecond)
			}
			operations.Wait()
			earnedCount := testCase.operationCount/retrybudget.OperationsPerRetry + int(time.Since(startedAt)/retrybudget.Interval) + 1 // Both round down.
			maxRequestCount := testCase.operationCount + retrybudget.BurstCount + earnedCount
			if requestCount := len(log.times); requestCount < testCase.minRequestCount || requestCount > maxRequestCount {
				t.Errorf("testCase=%+v requestCount=%d", testCase, requestCount)
			}
		})
	}
}

func TestNodeThatAloneRefusesIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount = 90
		id, _ := videotest.GenerateVideo(1, 0, 10)
		c, log := newSimulatedClient(t, 3, func(_ int, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Hostname() == "a.invalid" {
				httputil.WriteProblem(writer, http.StatusServiceUnavailable, "too few holders")
				return
			}
			writer.WriteHeader(http.StatusNoContent)
		})
		for range operationCount {
			if err := c.Delete(t.Context(), id.String()); err != nil {
				t.Fatal(err)
			}
		}
		if refusedCount := len(log.times) - operationCount; refusedCount != 1 {
			t.Errorf("refusedCount=%d, expected 1", refusedCount)
		}
	})
}

// A node that reaches no peer refuses all of its waiting requests when it declares the peers down.
func TestNodeThatAloneRefusesExhaustsNoRetryBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount = 1500
		id, _ := videotest.GenerateVideo(1, 0, 10)
		mayRefuse, maySucceed := make(chan struct{}), make(chan struct{})
		c, _ := newSimulatedClient(t, 3, func(_ int, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Hostname() == "a.invalid" {
				<-mayRefuse
				httputil.WriteProblem(writer, http.StatusServiceUnavailable, "too few holders")
				return
			}
			<-maySucceed
			writer.WriteHeader(http.StatusNoContent)
		})
		var failureCount atomic.Int32
		var operations sync.WaitGroup
		for range operationCount {
			operations.Go(func() {
				if c.Delete(t.Context(), id.String()) != nil {
					failureCount.Add(1)
				}
			})
			synctest.Wait()
		}
		refusedAt := time.Now()
		// One at a time, because concurrent timers in a bubble crash the race detector (https://go.dev/issue/78156).
		for range operationCount / 3 {
			mayRefuse <- struct{}{}
			synctest.Wait()
		}
		close(maySucceed)
		operations.Wait()
		if failoverDuration := time.Since(refusedAt); failureCount.Load() > 0 || failoverDuration > 0 {
			t.Errorf("failureCount=%d failoverDuration=%v", failureCount.Load(), failoverDuration)
		}
	})
}
