package client

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/throttle"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

type attemptResult struct {
	attempt *attempt // nil if err is set
	err     error
	index   int
}

// openHedgedResponse sends r to a second endpoint when package latency says so, and returns the first result that needs no retry.
func (f *failover) openHedgedResponse(ctx context.Context, r request) (*attempt, error) {
	c, results := f.client, make(chan attemptResult, 2)
	// A proxy that has relayed an interim response can no longer repeat a refused read in another region.
	wasRefused := f.retryAfterCount > 0
	startAttempt := func(index int) *attempt {
		started, r := c.newAttempt(ctx, f.set.endpoints[index]), f.addressRequest(r, index)
		r.isTimed = !wasRefused
		go func() {
			opened, err := started.openResponse(r)
			results <- attemptResult{opened, err, index}
		}()
		return started
	}
	watch, delay := f.set.StartWatch(f.index, c.options.HedgeDelay, c.getElapsed())
	first := startAttempt(f.index)
	hedgeIndex := latency.NoIndex
	for hedgeIndex == latency.NoIndex {
		select {
		case result := <-results:
			return result.attempt, result.err
		case <-time.After(delay):
			hedgeIndex, delay = watch.CheckHedge(wasRefused || first.isProcessing.Load(), c.getElapsed())
		}
	}
	f.hasHedged, r.isDuplicate = true, watch.IsDuplicate(c.getElapsed())
	hedge := startAttempt(hedgeIndex)

	result := <-results
	if result.err != nil && isRetryable(result.err) {
		result = <-results
	} else if result.index == hedgeIndex {
		discardAttempt(first, results)
	} else {
		discardAttempt(hedge, results)
	}
	watch.RecordOutcome(result.index == hedgeIndex && result.err == nil, c.getElapsed())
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

// startTiming records a request that a working endpoint answers at once, and asks for an interim response if it cannot.
func (a *attempt) startTiming(request *http.Request, permit *throttle.Permit) *http.Request {
	source, delay := a.endpoint.source, a.endpoint.model.GetInterimDelay()
	a.sentAt = a.client.getElapsed()
	source.RecordRequest(a.sentAt)
	request.Header.Set(httputil.InterimField, string(httputil.AppendInterimValue(nil, delay)))
	recordInterim := func(status int, _ textproto.MIMEHeader) error {
		if status == http.StatusProcessing && !a.isProcessing.Swap(true) {
			now := a.client.getElapsed()
			source.RecordInterim(now-a.sentAt-delay, now)
			permit.RecordResponse(delay, now)
		}
		return nil
	}
	return request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{Got1xxResponse: recordInterim}))
}

// recordResponse takes the header of the final response.
func (a *attempt) recordResponse(isTimed bool) {
	if now := a.client.getElapsed(); isTimed && !a.isProcessing.Load() {
		a.endpoint.source.RecordLatency(now-a.sentAt, now)
	} else {
		a.endpoint.source.RecordResponse(now)
	}
}
