package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// healthCheckLifetime bounds the time for which FindEndpoint can return an endpoint that has failed.
const healthCheckLifetime = 250 * time.Millisecond

// FindEndpoint returns the endpoint to which a viewer of a video should be redirected: the one that the client
// would read it from, and that passed a health check within the last 250 ms. Each call counts as a view.
func (c *Client) FindEndpoint(ctx context.Context, id string) (baseURL string, err error) {
	parsedID, err := parseID(id)
	if err != nil {
		return "", err
	}
	route := c.findRoute(ctx, parsedID, true)
	if f, err := c.newFailover(route); err == nil {
		healthyAt := f.getEndpoint().healthyAt.Load()
		if healthyAt != nil && time.Since(*healthyAt) < healthCheckLifetime {
			return f.getEndpoint().baseURL, nil
		}
		route = route.withPreferred(append([]int{f.index}, route.Preferred...))
	}
	baseURL, err = c.findHealthyEndpoint(ctx, route)
	if err != nil {
		return "", fmt.Errorf("find an endpoint of video %s: %w", parsedID.GetLabel(), err)
	}
	return baseURL, nil
}

// CheckHealth returns nil if one of Options.Endpoints passes a health check.
func (c *Client) CheckHealth(ctx context.Context) error {
	_, err := c.findHealthyEndpoint(ctx, c.endpoints)
	return err
}

func (c *Client) findHealthyEndpoint(ctx context.Context, route *endpointSet) (baseURL string, err error) {
	check := request{method: http.MethodGet, path: healthPath, isHedged: true}
	err = c.executeRequest(ctx, route, check, func(a *attempt) error {
		baseURL = a.endpoint.baseURL
		a.endpoint.healthyAt.Store(new(time.Now()))
		_, _ = io.Copy(io.Discard, io.LimitReader(a, maxProblemBytes)) // This only keeps the connection reusable.
		return nil
	})
	return baseURL, err
}
