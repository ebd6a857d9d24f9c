package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	healthPath = "/healthz"
	// silenceTimeout, plus the network's round trips, is both the silence after which a read checks
	// the health of its endpoint, and the time in which the endpoint must then answer.
	silenceTimeout = 10 * time.Millisecond
	// connectionRoundTrips are those of a request on a new TLS connection.
	connectionRoundTrips = 3
	// uploadChecksPerTimeout is the number of times in a StallTimeout that an upload checks its endpoint for silence.
	uploadChecksPerTimeout = 10
)

// endpointHealth tells a hung endpoint from one that is slow to answer a cold read.
type endpointHealth struct {
	respondedAt atomic.Pointer[time.Time] // nil if it never responded
	healthyAt   atomic.Pointer[time.Time] // nil unless it passed a check of FindEndpoint
	isProbing   atomic.Bool
}

func (health *endpointHealth) hasRespondedSince(startTime time.Time) bool {
	respondedAt := health.respondedAt.Load()
	return respondedAt != nil && respondedAt.After(startTime)
}

// roundTripEstimate follows the shortest response times of a client. A nil *roundTripEstimate has none.
type roundTripEstimate struct{ duration atomic.Pointer[time.Duration] }

// addSample lowers the estimate at once, and raises it slowly. A concurrent sample may be lost.
func (estimate *roundTripEstimate) addSample(sample time.Duration) {
	if estimate == nil {
		return
	}
	if previous := estimate.duration.Load(); previous != nil {
		sample = min(sample, *previous+*previous/256)
	}
	estimate.duration.Store(&sample)
}

// getSilenceTimeout returns the time in which a working endpoint answers a request that needs no other node.
func (estimate *roundTripEstimate) getSilenceTimeout() (timeout time.Duration, isKnown bool) {
	if estimate == nil || estimate.duration.Load() == nil {
		return 0, false
	}
	return silenceTimeout + *estimate.duration.Load()*connectionRoundTrips, true
}

// waitUntilHedge returns the result of a request to e, unless a hedge is due first. That is after
// HedgeDelay, or once e has answered nothing, not even a health check, for two silence timeouts.
func (c *Client) waitUntilHedge(e *endpoint, results <-chan attemptResult) (result attemptResult, hasEnded bool) {
	deadline := time.After(c.options.HedgeDelay)
	for silentCount := 0; silentCount < 2; {
		var checks <-chan time.Time
		if timeout, isKnown := c.roundTrip.getSilenceTimeout(); isKnown {
			checks = time.After(timeout)
		}
		startTime := time.Now()
		if silentCount > 0 {
			c.startHealthProbe(e, c.options.HedgeDelay)
		}
		select {
		case result = <-results:
			return result, true
		case <-deadline:
			return result, false
		case <-checks:
		}
		if silentCount++; e.health.hasRespondedSince(startTime) {
			silentCount = 0
		}
	}
	return result, false
}

// startHealthProbe makes e respond if it can. One probe at a time serves all reads. If e stays silent, other operations
// avoid it, even while the read and its only hedge both wait for hung endpoints.
func (c *Client) startHealthProbe(e *endpoint, timeout time.Duration) {
	if !e.health.isProbing.Swap(true) {
		go func() {
			defer e.health.isProbing.Store(false)
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			startTime := time.Now()
			status := c.sendProbe(ctx, e, healthPath, nil) // Any response is recorded in e.health.
			if status == 0 && !e.health.hasRespondedSince(startTime) {
				e.recordFailure()
			}
		}()
	}
}

// watchEndpoint probes the endpoint of an upload or a listing whenever it has answered nothing for an interval, and makes other operations
// avoid it until it answers. Neither is hedged, so each one that reaches a hung endpoint waits for StallTimeout.
func (a *attempt) watchEndpoint() {
	timeout := a.client.options.StallTimeout
	for checkedAt := time.Now(); wait.Sleep(a.ctx, timeout/uploadChecksPerTimeout); checkedAt = time.Now() {
		if !a.endpoint.health.hasRespondedSince(checkedAt) {
			a.endpoint.stalledAt.Store(new(checkedAt))
			a.client.startHealthProbe(a.endpoint, timeout)
		}
	}
}

// sendProbe makes one attempt at a GET, and returns its status, or 0 if there is no response.
func (c *Client) sendProbe(ctx context.Context, e *endpoint, path string, header http.Header) (status int) {
	a, err := c.newAttempt(ctx, e).openResponse(request{method: http.MethodGet, path: path, header: header})
	if statusError, isStatus := errors.AsType[*StatusError](err); isStatus {
		return statusError.StatusCode
	} else if err != nil {
		return 0
	}
	defer a.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(a, maxProblemBytes)) // This only keeps the connection reusable.
	return a.response.StatusCode
}
