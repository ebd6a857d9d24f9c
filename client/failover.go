package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	minBackoff = 25 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// failover is the retry state of one operation. It is not safe for concurrent use.
type failover struct {
	client    *Client
	set       *endpointSet
	index     int   // of the current endpoint
	preferred []int // the part of set.preferred that is yet to be tried

	// The counts restart when the operation makes progress.
	failureCount     int
	retryAfterCount  int
	wrongSchemeCount int
	hasHedged        bool

	refusedBy *endpoint // The endpoint whose Retry-After was the latest failure, or nil.
	// hasUnchargedRetry is set during a retry that costs the budget only if it is refused too.
	hasUnchargedRetry bool
}

func (c *Client) newFailover(set *endpointSet) (*failover, error) {
	if len(set.endpoints) == 0 {
		return nil, errNoEndpoint
	}
	c.retries.countOperation()
	start := int(set.operationCount.Add(1) % uint32(len(set.endpoints)))
	f := &failover{client: c, set: set, index: start, preferred: set.preferred}
	f.index = f.selectNext()
	return f, nil
}

// selectNext returns the index of the endpoint to try after the current one.
func (f *failover) selectNext() int {
	for len(f.preferred) > 0 {
		index := f.preferred[0]
		if f.preferred = f.preferred[1:]; !f.set.endpoints[index].hasFailedRecently() {
			return index
		}
	}
	return f.set.findNext(f.index)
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
			needsMoreTime = f.getEndpoint().health.hasRespondedSince(time.Now().Add(-c.options.StallTimeout / 2))
		}
		if needsMoreTime && errors.Is(err, errStalled) {
			r.handlerTime += min(r.handlerTime+c.options.StallTimeout, max(fullLinkTimeout-r.handlerTime, 0))
		}
		err = f.prepareRetry(ctx, err)
	}
	return err
}

func (f *failover) getEndpoint() *endpoint { return f.set.endpoints[f.index] }

func (f *failover) recordProgress() { f.failureCount, f.retryAfterCount, f.wrongSchemeCount = 0, 0, 0 }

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
	retryAfter := getRetryAfter(failure)
	if retryAfter > 0 {
		f.retryAfterCount++
		f.refusedBy = f.getEndpoint()
		if f.hasUnchargedRetry {
			f.client.retries.reserveRetry(time.Now())
		}
	}
	if f.failureCount++; f.failureCount >= f.client.options.MaxAttempts {
		return f.wrapExhausted(failure)
	}
	var budgetDelay time.Duration
	// A node that alone refuses must not exhaust the budget, however many operations it had accepted.
	f.hasUnchargedRetry = retryAfter > 0 && f.retryAfterCount == 1 && f.client.retries.hasRoom(time.Now())
	if retryAfter > 0 && !f.hasUnchargedRetry {
		var isReserved bool
		budgetDelay, isReserved = f.client.retries.reserveRetry(time.Now())
		if !isReserved {
			return f.wrapExhausted(fmt.Errorf("the client's retry budget is exhausted: %w", failure))
		}
	}
	failedIndex := f.index
	f.index = f.selectNext()
	wait.Sleep(ctx, max(budgetDelay, f.computeDelay(retryAfter, f.index == failedIndex)))
	return ctx.Err()
}

// skipWrongScheme uses no attempt, because during a conversion to TLS half of the endpoints have the wrong scheme.
func (f *failover) skipWrongScheme(failure error) error {
	f.getEndpoint().recordFailure()
	if f.wrongSchemeCount++; f.wrongSchemeCount >= len(f.set.endpoints) {
		return failure
	}
	f.index = f.set.findNext(f.index)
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
		opened, err = f.client.newAttempt(ctx, f.getEndpoint()).openResponse(r)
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

type attemptResult struct {
	attempt *attempt // nil if err is set
	err     error
	index   int
}

// openHedgedResponse sends r to a second endpoint if the first has not answered
// within HedgeDelay, and returns the first result that needs no retry.
func (f *failover) openHedgedResponse(ctx context.Context, r request) (*attempt, error) {
	results := make(chan attemptResult, 2)
	startAttempt := func(index int) *attempt {
		started := f.client.newAttempt(ctx, f.set.endpoints[index])
		go func() {
			opened, err := started.openResponse(r)
			results <- attemptResult{opened, err, index}
		}()
		return started
	}
	first := startAttempt(f.index)
	if result, hasEnded := f.client.waitUntilHedge(first.endpoint, results); hasEnded {
		return result.attempt, result.err
	}
	hedgeIndex := f.selectNext()
	if hedgeIndex == f.index {
		result := <-results
		return result.attempt, result.err
	}
	f.hasHedged = true
	hedge := startAttempt(hedgeIndex)

	result := <-results
	if result.err != nil && isRetryable(result.err) {
		result = <-results
	} else if result.index == hedgeIndex {
		discardAttempt(first, results)
	} else {
		discardAttempt(hedge, results)
	}
	if result.index == hedgeIndex && result.err == nil {
		first.endpoint.recordFailure()
	}
	f.index = result.index
	return result.attempt, result.err
}

// discardAttempt cancels the attempt whose result is still outstanding.
func discardAttempt(loser *attempt, results <-chan attemptResult) {
	loser.cancel(nil)
	if result := <-results; result.err == nil {
		result.attempt.Close()
	}
}
