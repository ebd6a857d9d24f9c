package main

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxExcessLatency is the wait in the cluster's queues that a cold read can afford too.
	maxExcessLatency = 30 * time.Millisecond
	// These hold the limit where a fifth of the requests are late.
	limitIncrease, limitDecrease = 0.125, 0.5
)

// requestWindow limits concurrent requests. The limit rises above minLimit only while their latency stays near its minimum.
type requestWindow struct {
	minLimit, maxLimit float64
	permits            *semaphore.Weighted // It serves waiters in order, as the results are printed.

	mutex       sync.Mutex
	limit       float64
	permitCount int // Free or in use. It equals limit, rounded down.
	minLatency  time.Duration
}

func newRequestWindow(minLimit, maxLimit int) *requestWindow {
	window := &requestWindow{
		minLimit: float64(minLimit), maxLimit: float64(maxLimit), permits: semaphore.NewWeighted(int64(maxLimit)),
		limit: float64(minLimit), permitCount: minLimit, minLatency: math.MaxInt64,
	}
	window.permits.TryAcquire(int64(maxLimit - minLimit))
	return window
}

// runRequest calls send once the limit allows it.
func (window *requestWindow) runRequest(ctx context.Context, send func() error) error {
	if window.permits.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	startedAt := time.Now()
	err := send()
	window.permits.Release(int64(1 + window.addSample(time.Since(startedAt), err)))
	return err
}

// addSample returns the change of permitCount.
func (window *requestWindow) addSample(latency time.Duration, err error) (change int) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if err == nil {
		window.minLatency = min(window.minLatency, latency)
	}
	if err == nil && latency-window.minLatency <= maxExcessLatency {
		window.limit = min(window.limit+limitIncrease, window.maxLimit)
	} else {
		window.limit = max(window.limit-limitDecrease, window.minLimit)
	}
	change = int(window.limit) - window.permitCount
	window.permitCount += change
	return change
}
