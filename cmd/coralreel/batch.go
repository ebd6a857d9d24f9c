package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/client"
)

const defaultBatchConcurrency = 16

// videoBatch runs one operation per video in parallel, and reports the results in order.
type videoBatch struct {
	noun               string // plural name of the operation, for the final error
	count, concurrency int
	execute            func(ctx context.Context, index int) error
	// printResult is called for every index, even after the batch is canceled:
	// an uploaded video is unreadable without its ID.
	printResult func(index int, failure error) error
	// errorOutput receives each failure that is not the cause of run's error.
	errorOutput io.Writer
}

func (batch videoBatch) run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel(nil)

	failureCount := 0
	var printErr error
	for index, result := range batch.startWorkers(ctx, cancel, &workers) {
		failure := <-result
		if err := batch.printResult(index, failure); err != nil && printErr == nil {
			printErr = fmt.Errorf("print result: %w", err)
			cancel(printErr)
		}
		reportedResultCount.Add(1)
		if failure != nil && batch.count == 1 {
			return failure
		}
		if failure != nil {
			failureCount++
			if ctx.Err() == nil {
				fmt.Fprintln(batch.errorOutput, "coralreel:", failure)
			}
		}
	}
	if failureCount == 0 {
		return printErr
	}
	return errors.Join(context.Cause(ctx), fmt.Errorf("%d of %d %s failed", failureCount, batch.count, batch.noun))
}

// startWorkers returns one channel per index, each of which receives one result.
func (batch videoBatch) startWorkers(ctx context.Context, cancel context.CancelCauseFunc, workers *sync.WaitGroup) []chan error {
	results := make([]chan error, batch.count)
	for index := range results {
		results[index] = make(chan error, 1)
	}
	var startedCount atomic.Int64
	for range min(batch.concurrency, batch.count) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < int64(batch.count); index = startedCount.Add(1) - 1 {
				failure := context.Cause(ctx)
				if failure == nil {
					failure = batch.execute(ctx, int(index))
				}
				if errors.Is(failure, client.ErrUnauthorized) {
					cancel(failure) // A wrong token fails every operation.
				}
				results[index] <- failure
			}
		})
	}
	return results
}
