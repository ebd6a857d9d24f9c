package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// throttledRetryDelay is the mean time after which a view asks the throttle again.
const throttledRetryDelay = 100 * time.Millisecond

// openNewView is openResponse for the first request of a view. While the throttle refuses it, it waits for the retry budget.
// That uses no attempt, so a pool of workers for which the budget has room is only slowed. A batch client is exempt, because
// nodes refuse its reads before any queue forms, and it has its own wait.
func (f *failover) openNewView(ctx context.Context, r request) (*attempt, error) {
	c := f.client
	if c.options.IsBatch {
		return f.openResponse(ctx, r)
	}
	permit, isAdmitted := c.viewThrottle.TryStartView(f.failureCount > 0, c.getElapsed())
	for !isAdmitted {
		budgetDelay, isReserved := c.retries.ReserveRetry(time.Now())
		if !isReserved {
			return nil, permanentError{f.wrapExhausted(fmt.Errorf("%w: %w", errNoRetryBudget, errThrottled))}
		}
		if !wait.Sleep(ctx, max(budgetDelay, throttledRetryDelay/2+rand.N(throttledRetryDelay))) {
			return nil, ctx.Err()
		}
		permit, isAdmitted = c.viewThrottle.TryStartView(true, c.getElapsed())
	}
	r.permit = &permit
	opened, err := f.openResponse(ctx, r)
	permit.Cancel(c.getElapsed())
	if statusError, isStatus := errors.AsType[*StatusError](err); isStatus && statusError.isShedRead && !f.canFailOverAtOnce() {
		c.viewThrottle.RecordRefusal(c.getElapsed())
	}
	return opened, err
}

// canFailOverAtOnce reports whether another endpoint will get the read after a refusal, without a charge to the retry budget.
// Such a refusal may come from the only overloaded node, so it must not limit the reads at the others.
func (f *failover) canFailOverAtOnce() bool {
	return f.retryAfterCount == 0 && len(f.set.endpoints) > 1 && f.failureCount+1 < f.client.options.MaxAttempts &&
		f.client.retries.HasRoom(time.Now())
}
