package index

import (
	"context"
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// startMaintenance runs the periodic tasks while this gateway is the writer. That only avoids duplicate
// work: each task is safe in any process, and beside another run of itself.
func (x *Index) startMaintenance(ctx context.Context) {
	const checksPerDay = 144
	checkPeriod := max(x.options.DayDuration/checksPerDay, time.Second)
	collectionPeriod := min(max(x.options.CollectionDelay/2, time.Second), 10*time.Second)
	x.startTask(ctx, "collect", collectionPeriod, x.collectGarbage)
	x.startTask(ctx, "checkpoint", checkPeriod, x.writeCheckpointIfDue)
	x.startTask(ctx, "expire", checkPeriod, x.expireIfDue)
}

func (x *Index) startTask(ctx context.Context, name string, period time.Duration, task func(context.Context) error) {
	reportFailure := x.newFailureReporter(ctx, name)
	x.goroutines.Go(func() {
		for delay := min(period, time.Minute); wait.Sleep(ctx, delay); delay = period {
			if !x.getElection().HasOtherWriter() {
				reportFailure(task(ctx))
			}
		}
	})
}

// runLongTask runs a scan that would start again in another process. It keeps the writer from resigning
// in favor of a nearer one, and cancels the task if another process becomes the writer all the same.
func (x *Index) runLongTask(ctx context.Context, task func(context.Context) error) error {
	x.longTaskCount.Add(1)
	defer x.longTaskCount.Add(-1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	x.goroutines.Go(func() {
		for wait.Sleep(ctx, time.Second) {
			if x.getElection().HasOtherWriter() {
				cancel(errFenced)
			}
		}
	})
	if err := task(ctx); err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	return nil
}
