package main

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The model's cluster takes a round trip, and serviceTime on its one core, for each delete.
func TestBulkDeletesExceedTheDefaultConcurrencyOnlyOnIdleCores(t *testing.T) {
	const roundTrip, deleteCount = 80 * time.Millisecond, 20_000
	for name, testCase := range map[string]struct {
		concurrency                int
		serviceTime, maxQueueTime  time.Duration
		failure                    error
		minPeakCount, maxPeakCount int
	}{
		"idle cores":        {1024, 0, 0, nil, 1024, 1024},
		"busy cores":        {1024, 500 * time.Microsecond, 2 * maxExcessLatency, nil, 160, 280},
		"overloaded cores":  {1024, 5 * time.Millisecond, 360 * time.Millisecond, nil, 64, 66},
		"failures":          {1024, 0, 0, errors.New("refused"), 64, 64},
		"below the default": {8, 0, 0, nil, 8, 8},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var activeCount, peakCount, sentCount int
			var longestQueueTime time.Duration
			idleAt := time.Now()
			batch := newChangeBatch(deleteCount, testCase.concurrency, func(context.Context, int) error {
				mutex.Lock()
				activeCount++
				sentCount++
				queueTime := max(time.Until(idleAt), 0)
				idleAt = time.Now().Add(queueTime + testCase.serviceTime)
				peakCount, longestQueueTime = max(peakCount, activeCount), max(longestQueueTime, queueTime)
				mutex.Unlock()
				time.Sleep(roundTrip + queueTime + testCase.serviceTime)
				mutex.Lock()
				defer mutex.Unlock()
				activeCount--
				return testCase.failure
			})
			batch.printResult, batch.errorOutput = func(int, error) error { return nil }, io.Discard
			if err := batch.run(t.Context()); (err == nil) != (testCase.failure == nil) || sentCount != deleteCount {
				t.Errorf("%s: sentCount=%d err=%v", name, sentCount, err)
			}
			if peakCount < testCase.minPeakCount || peakCount > testCase.maxPeakCount || longestQueueTime > testCase.maxQueueTime {
				t.Errorf("%s: peakCount=%d longestQueueTime=%v, expected %+v", name, peakCount, longestQueueTime, testCase)
			}
		})
	}
}

func TestCanceledBulkDeleteSendsNoWaitingRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requests := make(chan int, 1000)
		batch := newChangeBatch(cap(requests), 256, func(ctx context.Context, index int) error {
			requests <- index
			<-ctx.Done()
			return ctx.Err()
		})
		batch.printResult, batch.errorOutput = func(int, error) error { return nil }, io.Discard
		if err := batch.run(ctx); !errors.Is(err, context.DeadlineExceeded) || len(requests) != defaultDeleteConcurrency {
			t.Errorf("requestCount=%d err=%v", len(requests), err)
		}
	})
}
