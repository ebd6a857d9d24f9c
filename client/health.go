package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	healthPath = "/healthz"
	// minProbeTimeout applies to the probes of a silent endpoint, which repeat while operations avoid it.
	minProbeTimeout = time.Second
	// uploadChecksPerTimeout is the number of times in a StallTimeout that an upload checks its endpoint for silence.
	uploadChecksPerTimeout = 10
)

// startHealthProbe makes e respond if it can. One probe at a time serves all operations, which avoid e while it stays silent.
func (e *endpoint) startHealthProbe(timeout time.Duration) {
	if e.isProbing.Swap(true) {
		return
	}
	e.source.RecordRequest(e.client.getElapsed())
	go func() {
		defer e.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		e.client.sendProbe(ctx, e, healthPath, nil) // Any response is recorded in e.source.
	}()
}

// watchEndpoint probes the endpoint of an upload or a listing whenever it has answered nothing for an interval, and makes other operations
// avoid it until it answers. Neither is hedged, so each one that reaches a hung endpoint waits for StallTimeout.
func (a *attempt) watchEndpoint() {
	timeout := a.client.options.StallTimeout
	for interval := timeout / uploadChecksPerTimeout; wait.Sleep(a.ctx, interval); {
		if !a.endpoint.source.HasRespondedWithin(interval, a.client.getElapsed()) {
			a.endpoint.startHealthProbe(timeout)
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
