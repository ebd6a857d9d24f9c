package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	minBackoff = 25 * time.Millisecond
	maxBackoff = 2 * time.Second
	// batchOverloadTimeout is how long one operation of a batch client waits for spare capacity.
	batchOverloadTimeout = time.Hour
)

// failover is the retry state of one operation. It is not safe for concurrent use.
type failover struct {
	client *Client
	set    endpointSet // Its Preferred has only the endpoints that have not failed in this operation.
	index  int         // of the current endpoint
	// redirectTarget is the path and the query of the redirect that a read has followed, or empty. No node redirects it again.
	redirectTarget string

	// The counts restart when the operation makes progress.
	failureCount     int
	retryAfterCount  int
	wrongSchemeCount int
	hasHedged        bool
	overloadWaitTime time.Duration // See tryWaitForCapacity.

	refusedBy *endpoint // The endpoint whose Retry-After was the latest failure, or nil.
	// hasUnchargedRetry is set during a retry that costs the budget only if it is refused too.
	hasUnchargedRetry bool
}

func (c *Client) newFailover(set *endpointSet) (*failover, error) {
	if len(set.endpoints) == 0 {
		return nil, errNoEndpoint
	}
	c.retries.CountOperation()
	return &failover{client: c, set: *set, index: set.Select(latency.NoIndex, c.getElapsed())}, nil
}

// selectNext moves on from the current endpoint.
func (f *failover) selectNext() {
	f.set.Preferred = slices.DeleteFunc(slices.Clone(f.set.Preferred), func(index int) bool { return index == f.index })
	f.index = f.set.Select(f.index, f.client.getElapsed())
}

// addressRequest returns r as the endpoint at index must get it.
func (f *failover) addressRequest(r request, index int) request {
	if r.isVideoRead && f.redirectTarget != "" {
		r.path = f.redirectTarget
	} else if r.isVideoRead && index < len(f.set.videoTargets) {
		r.path = f.set.videoTargets[index]
	}
	return r
}

// followRedirect reports whether failure is a read's first redirect, whose location is then the current endpoint.
// It never leaves TLS. If the location fails, the other endpoints get its target.
func (f *failover) followRedirect(failure error) bool {
	statusError, isStatus := errors.AsType[*StatusError](failure)
	if !isStatus || statusError.StatusCode != http.StatusTemporaryRedirect || f.redirectTarget != "" {
		return false
	}
	baseURL, target, isValid := splitVideoURL(statusError.location)
	if !isValid {
		return false
	}
	if f.redirectTarget = target; strings.HasPrefix(baseURL, "https:") || strings.HasPrefix(statusError.Endpoint, "http:") {
		set, index := f.set.withEndpoint(f.client.getEndpoint(baseURL))
		f.set = *set
		f.index = set.withPreferred([]int{index, f.index}).Select(latency.NoIndex, f.client.getElapsed())
	}
	return true
}

// executeRequest sends a request without a body until readResponse, which may be
// nil, accepts a response.
func (c *Client) executeRequest(ctx context.Context, set *endpointSet, r request, readResponse func(*attempt) error) error {
	f, err := c.newFailover(set)
	for err == nil {
		var a *attempt
		if a, err = f.openResponse(ctx, r); err == nil {
			if readResponse != nil {
				err = readResponse(a)
			}
			a.Close()
		}
		if err == nil {
			return nil
		}
		// Each attempt starts the handler's work again, so the next one gets twice the time.
		needsMoreTime := r.handlerTime > 0
		if r.waitsForWorkingEndpoint {
			needsMoreTime = f.getEndpoint().source.HasRespondedWithin(c.options.StallTimeout/2, c.getElapsed())
		}
		if needsMoreTime && errors.Is(err, errStalled) {
			r.handlerTime += min(r.handlerTime+c.options.StallTimeout, max(fullLinkTimeout-r.handlerTime, 0))
		}
		err = f.prepareRetry(ctx, err)
	}
	return err
}

func (f *failover) getEndpoint() *endpoint { return f.set.endpoints[f.index] }

func (f *failover) recordProgress() {
	f.failureCount, f.retryAfterCount, f.wrongSchemeCount, f.overloadWaitTime = 0, 0, 0, 0
}

// tryWaitForCapacity reports whether failure is an overload's refusal of a batch read, and then waits for its Retry-After.
// Nodes refuse such reads first, so the retry counts toward neither Options.MaxAttempts nor the retry budget.
func (f *failover) tryWaitForCapacity(ctx context.Context, failure error) bool {
	statusError, isStatus := errors.AsType[*StatusError](failure)
	if !f.client.options.IsBatch || !isStatus || !statusError.isShedRead || f.overloadWaitTime >= batchOverloadTimeout {
		return false
	}
	delay := f.computeDelay(max(getRetryAfter(failure), time.Second), true)
	f.overloadWaitTime += delay
	f.selectNext()
	wait.Sleep(ctx, delay)
	return true
}

// prepareRetry records a failure of the current endpoint, selects the next one
// and waits as long as necessary. It returns an error if the operation must end.
func (f *failover) prepareRetry(ctx context.Context, failure error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if !isRetryable(failure) {
		return failure
	}
	if isSchemeError(failure) {
		return f.skipWrongScheme(failure)
	}
	f.wrongSchemeCount = 0
	f.refusedBy = nil
	f.getEndpoint().recordError(failure)
	if f.tryWaitForCapacity(ctx, failure) {
		return ctx.Err()
	}
	retryAfter := getRetryAfter(failure)
	if retryAfter > 0 {
		f.retryAfterCount++
		f.refusedBy = f.getEndpoint()
		if f.hasUnchargedRetry {
			f.client.retries.ReserveRetry(time.Now())
		}
	}
	if f.failureCount++; f.failureCount >= f.client.options.MaxAttempts {
		return f.wrapExhausted(failure)
	}
	var budgetDelay time.Duration
	// A node that alone refuses must not exhaust the budget, however many operations it had accepted.
	f.hasUnchargedRetry = retryAfter > 0 && f.retryAfterCount == 1 && f.client.retries.HasRoom(time.Now())
	if retryAfter > 0 && !f.hasUnchargedRetry {
		var isReserved bool
		budgetDelay, isReserved = f.client.retries.ReserveRetry(time.Now())
		if !isReserved {
			return f.wrapExhausted(fmt.Errorf("%w: %w", errNoRetryBudget, failure))
		}
	}
	failedIndex := f.index
	f.selectNext()
	wait.Sleep(ctx, max(budgetDelay, f.computeDelay(retryAfter, f.index == failedIndex)))
	return ctx.Err()
}

// skipWrongScheme uses no attempt, because during a conversion to TLS half of the endpoints have the wrong scheme.
func (f *failover) skipWrongScheme(failure error) error {
	f.getEndpoint().recordFailure()
	if f.wrongSchemeCount++; f.wrongSchemeCount >= len(f.set.endpoints) {
		return failure
	}
	f.selectNext()
	return nil
}

func (f *failover) wrapExhausted(failure error) error {
	return fmt.Errorf("%w: attemptCount=%d: %w", ErrUnavailable, f.failureCount, failure)
}

// computeDelay fails over at once while that may help. A second Retry-After
// indicates a condition of the whole cluster, so it applies to every endpoint.
func (f *failover) computeDelay(retryAfter time.Duration, isSameEndpoint bool) time.Duration {
	var delay time.Duration
	switch repeatCount := f.failureCount - len(f.set.endpoints); {
	case retryAfter > 0 && (isSameEndpoint || f.retryAfterCount > 1):
		delay = retryAfter
	case repeatCount >= 0:
		delay = min(minBackoff<<min(repeatCount, 16), maxBackoff)
	}
	return delay + rand.N(delay/4+1)
}

// openResponse returns an attempt with a 2xx response, which the caller closes.
// The current endpoint is afterwards the one that produced the result.
func (f *failover) openResponse(ctx context.Context, r request) (opened *attempt, err error) {
	if r.isHedged && !f.hasHedged && len(f.set.endpoints) > 1 {
		opened, err = f.openHedgedResponse(ctx, r)
	} else {
		opened, err = f.client.newAttempt(ctx, f.getEndpoint()).openResponse(f.addressRequest(r, f.index))
	}
	if err == nil {
		f.recordSuccess()
	}
	return opened, err
}

// recordSuccess avoids a node that has refused what the current one has served, as one that reaches no peer does.
func (f *failover) recordSuccess() {
	if f.refusedBy != nil && f.refusedBy != f.getEndpoint() {
		f.refusedBy.recordFailure()
	}
	f.refusedBy = nil
}

func (a *attempt) openResponse(r request) (*attempt, error) {
	if err := a.sendRequest(r); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}
