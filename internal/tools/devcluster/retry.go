package devcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	minRetryInterval = 2 * time.Millisecond
	maxRetryInterval = 100 * time.Millisecond
)

// permanentError ends retryUntilSuccess at once.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// retryUntilSuccess repeats attempt until it succeeds, fails permanently, or timeout has passed.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var lastFailure error
	for interval := minRetryInterval; ; interval = min(2*interval, maxRetryInterval) {
		err := attempt(attemptContext)
		if _, isPermanent := errors.AsType[permanentError](err); err == nil || isPermanent {
			return err
		}
		if lastFailure == nil || attemptContext.Err() == nil {
			lastFailure = err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		case <-attemptContext.Done():
			return errors.Join(ctx.Err(), fmt.Errorf("%w (after %s)", lastFailure, timeout))
		}
	}
}

// forEachProcess runs action concurrently, and cancels the others on the first failure.
func forEachProcess(ctx context.Context, processes []*process, maxConcurrency int, action func(context.Context, *process) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for _, p := range processes {
		group.Go(func() error { return action(ctx, p) })
	}
	return group.Wait()
}
