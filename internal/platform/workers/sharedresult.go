package workers

import (
	"context"
	"time"
)

// SharedResult runs one computation at a time for all of its callers, and reuses the latest result.
//
// No caller can cancel a computation, because the others would receive the result of that cancellation. So the
// computation needs a timeout of its own. The caller that runs it waits for it; the others wait until their ctx ends.
type SharedResult[Result any] struct {
	compute func(context.Context) Result
	lock    chan struct{} // A mutex that a canceled caller stops waiting for. It guards the fields below.

	latestResult       Result
	startedAt, endedAt time.Time
}

// NewSharedResult returns a SharedResult that has yet to call compute.
func NewSharedResult[Result any](compute func(context.Context) Result) *SharedResult[Result] {
	return &SharedResult[Result]{compute: compute, lock: make(chan struct{}, 1)}
}

// GetStartedWithin returns a result whose computation started at most maxAge before the call. So a maxAge
// of zero reflects all that happened earlier, and concurrent callers still share one computation.
func (shared *SharedResult[Result]) GetStartedWithin(ctx context.Context, maxAge time.Duration) (Result, error) {
	return shared.getResult(ctx, &shared.startedAt, maxAge)
}

// GetEndedWithin returns a result whose computation ended at most maxAge before the call. So maxAge is
// the minimum interval between computations, and a caller waits for at most one.
func (shared *SharedResult[Result]) GetEndedWithin(ctx context.Context, maxAge time.Duration) (Result, error) {
	return shared.getResult(ctx, &shared.endedAt, maxAge)
}

func (shared *SharedResult[Result]) getResult(
	ctx context.Context, timestamp *time.Time, maxAge time.Duration,
) (result Result, err error) {
	oldestTimestamp := time.Now().Add(-maxAge)
	select {
	case shared.lock <- struct{}{}:
		defer func() { <-shared.lock }()
	case <-ctx.Done():
		return result, ctx.Err()
	}
	if timestamp.Before(oldestTimestamp) {
		startedAt := time.Now()
		shared.latestResult = shared.compute(context.WithoutCancel(ctx))
		shared.startedAt = startedAt
		shared.endedAt = time.Now()
	}
	return shared.latestResult, nil
}
