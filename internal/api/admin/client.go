package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	// firstProbeDelay is how long Connect waits for the first endpoint before it probes others.
	firstProbeDelay = 100 * time.Millisecond
	probeTimeout    = 4 * time.Second
	// maxProbeBatchCount bounds the probes that start together. Their number doubles up to it.
	maxProbeBatchCount = 64
	requestTimeout     = 2 * time.Minute
)

// Client calls the admin API of one node. An error response is a *client.StatusError.
type Client struct{ endpoint, token string }

// Connect returns a Client of the first of endpoints that answers.
func Connect(ctx context.Context, endpoints []string, token string) (*Client, error) {
	return ProbeEndpoints(ctx, endpoints, func(ctx context.Context, endpoint string) (*Client, error) {
		candidate := &Client{endpoint: endpoint, token: token}
		return candidate, candidate.callJSON(ctx, probeTimeout, http.MethodGet, "/v1/node", nil, &DiscoveredNode{})
	}, func(failures []error) error {
		lastErr := errors.New("no admin endpoint is known")
		if len(failures) > 0 {
			lastErr = failures[len(failures)-1]
		}
		return fmt.Errorf("none of %d admin endpoints answered: %w", len(endpoints), lastErr)
	})
}

// ProbeEndpoints returns the first successful result of sendProbe, or the result of joinFailures. It does not wait for
// a dead or paused node: every 100 ms, or once all probes have failed, it probes twice as many more.
func ProbeEndpoints[Result any](ctx context.Context, endpoints []string, sendProbe func(ctx context.Context, endpoint string) (Result, error),
	joinFailures func([]error) error,
) (none Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type probe struct {
		value Result
		err   error
	}
	probes := make(chan probe, len(endpoints))
	ticker := time.NewTicker(firstProbeDelay)
	defer ticker.Stop()
	startedCount := 0
	startProbes := func() {
		for end := min(startedCount+min(startedCount+1, maxProbeBatchCount), len(endpoints)); startedCount < end; startedCount++ {
			endpoint := endpoints[startedCount]
			go func() {
				value, err := sendProbe(ctx, endpoint)
				probes <- probe{value, err}
			}()
		}
	}
	var failures []error
	for len(failures) < len(endpoints) {
		if len(failures) == startedCount {
			startProbes()
		}
		select {
		case <-ticker.C:
			startProbes()
		case result := <-probes:
			if result.err == nil {
				return result.value, nil
			}
			if errors.Is(result.err, client.ErrUnauthorized) || ctx.Err() != nil {
				return none, result.err
			}
			failures = append(failures, result.err)
		}
	}
	return none, joinFailures(failures)
}

// FetchStatus returns a fresh status of the cluster.
func (c *Client) FetchStatus(ctx context.Context) (status Status, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

// Explain returns a video's placement and the policy's reasons for it.
func (c *Client) Explain(ctx context.Context, id videoid.ID) (explanation Explanation, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodGet, "/v1/videos/"+id.String()+"/explanation", nil, &explanation)
	return explanation, err
}

// Demote returns once the video is cold.
func (c *Client) Demote(ctx context.Context, id videoid.ID) error {
	return c.callJSON(ctx, requestTimeout, http.MethodPost, "/v1/videos/"+id.String()+"/demote", nil, &struct{}{})
}

// Release is Demote for bulk loads: it writes no pin record, and leaves a pinned video its replicas.
func (c *Client) Release(ctx context.Context, id videoid.ID) error {
	return c.callJSON(ctx, requestTimeout, http.MethodPost, "/v1/videos/"+id.String()+"/demote?keep_pins=true", nil, &struct{}{})
}

// Promote gives at most MaxPromotionVideos videos replicas, whatever their heat.
func (c *Client) Promote(ctx context.Context, request PromotionRequest) (response PromotionResponse, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodPost, "/v1/promotions", request, &response)
	return response, err
}

func (c *Client) callJSON(ctx context.Context, timeout time.Duration, method, path string, input, output any) error {
	return c.sendRequest(ctx, httputil.Request{Method: method, Path: path, Timeout: timeout}, input, output)
}

// sendRequest is httputil.SendJSON to this client's node, with the errors of package client.
func (c *Client) sendRequest(ctx context.Context, request httputil.Request, input, output any) error {
	request.Endpoint, request.Token = c.endpoint, c.token
	return convertStatusError(httputil.SendJSON(ctx, request, input, output))
}

// convertStatusError lets errors.Is match an error response with the errors of package client.
func convertStatusError(err error) error {
	if status, isStatus := errors.AsType[*httputil.StatusError](err); isStatus {
		return &client.StatusError{Endpoint: status.Endpoint, StatusCode: status.StatusCode, Detail: status.Detail}
	}
	return err
}
