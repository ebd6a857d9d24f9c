package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// FindEndpoint returns the endpoint to which a viewer of a video should be redirected: the one that the client
// would read it from, and that has just passed its health check. Each call counts as a view.
func (c *Client) FindEndpoint(ctx context.Context, id string) (baseURL string, err error) {
	parsedID, err := parseID(id)
	if err != nil {
		return "", err
	}
	check := request{method: http.MethodGet, path: healthPath, isHedged: true}
	err = c.executeRequest(ctx, c.findRoute(ctx, parsedID, true), check, func(a *attempt) error {
		baseURL = a.endpoint.baseURL
		_, _ = io.Copy(io.Discard, io.LimitReader(a, maxProblemBytes)) // This only keeps the connection reusable.
		return nil
	})
	if err != nil {
		return "", fmt.Errorf("find an endpoint of video %s: %w", parsedID.GetLabel(), err)
	}
	return baseURL, nil
}
