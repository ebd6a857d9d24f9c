package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// GetNodeTime returns the time on the clock of an endpoint, rounded down to seconds.
func (c *Client) GetNodeTime(ctx context.Context) (nodeTime time.Time, err error) {
	preflight := request{method: http.MethodOptions, path: healthPath} // Unlike a GET, it succeeds on a draining node.
	err = c.executeRequest(ctx, c.endpoints, preflight, func(a *attempt) (err error) {
		nodeTime, err = http.ParseTime(a.response.Header.Get("Date"))
		return err
	})
	if err != nil {
		return time.Time{}, fmt.Errorf("get the time of a node: %w", err)
	}
	return nodeTime, nil
}
