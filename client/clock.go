package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// GetNodeTime returns the time on the clock of an endpoint, rounded down to seconds.
func (c *Client) GetNodeTime(ctx context.Context) (nodeTime time.Time, err error) {
	err = c.executeRequest(ctx, c.endpoints, request{method: http.MethodGet, path: healthPath, header: http.Header{}}, func(a *attempt) (err error) {
		nodeTime, err = http.ParseTime(a.response.Header.Get("Date"))
		return err
	})
	if err != nil {
		return time.Time{}, fmt.Errorf("get the time of a node: %w", err)
	}
	return nodeTime, nil
}
