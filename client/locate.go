package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

// healthCheckLifetime bounds the time for which FindEndpoint can return an endpoint that has failed.
const healthCheckLifetime = 250 * time.Millisecond

// rankingTimeout bounds FindEndpoint's request for play URLs.
const rankingTimeout = 250 * time.Millisecond

// FindEndpoint returns the endpoint to which a viewer of a video should be redirected: the first of its play URLs that is
// one of Options.Endpoints, and that passed a health check within the last 250 ms. Without such a URL, as without a
// token, it starts with the endpoint that the client would read the video from.
func (c *Client) FindEndpoint(ctx context.Context, id string) (baseURL string, err error) {
	parsedID, err := parseID(id)
	if err != nil {
		return "", err
	}
	route := c.endpoints.withPreferred(c.rankEndpoints(ctx, id))
	if len(route.Preferred) == 0 {
		route = c.findRoute(ctx, parsedID, true)
	}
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

// rankEndpoints returns the indexes of the endpoints among a video's play URLs. It ignores an error, such as the 404 of release 0.6.0.
func (c *Client) rankEndpoints(ctx context.Context, id string) (indexes []int) {
	if len(c.endpoints.endpoints) < 2 || *c.token.Load() == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rankingTimeout)
	defer cancel()
	videos, err := c.requestPlayURLs(ctx, c.endpoints, []string{id}, PlayOptions{})
	if err != nil {
		return nil
	}
	for _, text := range videos[0].URLs {
		baseURL, _, _ := splitVideoURL(text)
		if index := slices.IndexFunc(c.endpoints.endpoints, func(e *endpoint) bool { return strings.EqualFold(e.baseURL, baseURL) }); index >= 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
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
