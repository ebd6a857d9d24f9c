package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
)

// List iterates over all durable videos, fetching a page at a time. An error is
// the last element. It needs the admin token.
func (c *Client) List(ctx context.Context) iter.Seq2[Video, error] {
	return c.listPages(ctx, videosPath)
}

// ListDeleted is List for the deleted videos.
func (c *Client) ListDeleted(ctx context.Context) iter.Seq2[Video, error] {
	return c.listPages(ctx, "/v1/tombstones")
}

func (c *Client) listPages(ctx context.Context, path string) iter.Seq2[Video, error] {
	return func(yield func(Video, error) bool) {
		adminEndpoints, err := c.findAdminEndpoints(ctx)
		if err != nil {
			yield(Video{}, fmt.Errorf("list videos: discover admin endpoints: %w", err))
			return
		}
		for cursor := ""; ; {
			page, err := c.fetchPage(ctx, adminEndpoints, path, cursor)
			if err != nil {
				yield(Video{}, fmt.Errorf("list videos: %w", err))
				return
			}
			for _, video := range page.videos {
				if !yield(video, nil) {
					return
				}
			}
			if cursor = page.nextCursor; cursor == "" {
				return
			}
		}
	}
}

type listPage struct {
	videos     []Video
	nextCursor string
}

func (c *Client) fetchPage(ctx context.Context, adminEndpoints *endpointSet, path, cursor string) (page listPage, err error) {
	listing := request{method: http.MethodGet, path: path + "?cursor=" + url.QueryEscape(cursor), header: c.newAuthorizedHeader()}
	err = c.executeRequest(ctx, adminEndpoints, listing, func(a *attempt) (err error) {
		if page, err = readPage(a); err == nil && cursor != "" && page.nextCursor == cursor {
			return a.wrapError(errors.New("next_cursor equals the requested cursor"))
		}
		return err
	})
	return page, err
}

func readPage(a *attempt) (listPage, error) {
	var document struct {
		IDs        []string `json:"ids"`
		NextCursor string   `json:"next_cursor"`
	}
	if err := a.decodeJSON(&document); err != nil {
		return listPage{}, err
	}
	page := listPage{videos: make([]Video, len(document.IDs)), nextCursor: document.NextCursor}
	for index, id := range document.IDs {
		var err error
		if page.videos[index], err = ParseID(id); err != nil {
			return listPage{}, a.wrapError(err)
		}
	}
	return page, nil
}

// findAdminEndpoints returns the configured admin endpoints. Otherwise it discovers
// them for each listing, because a Client may outlive every node.
func (c *Client) findAdminEndpoints(ctx context.Context) (discovered *endpointSet, err error) {
	if c.adminEndpoints != nil {
		return c.adminEndpoints, nil
	}
	discovery := request{method: http.MethodGet, path: "/v1/discovery", header: c.newAuthorizedHeader(), isHedged: true}
	err = c.executeRequest(ctx, c.endpoints, discovery, func(a *attempt) (err error) {
		discovered, err = readAdminEndpoints(a)
		return err
	})
	return discovered, err
}

// readAdminEndpoints returns the admin URLs of the nodes that are endpoints. An endpoint
// that is no node's URL is a load balancer, which stands for every node.
func readAdminEndpoints(a *attempt) (*endpointSet, error) {
	var document struct {
		Nodes []struct {
			URL      string `json:"url"`
			AdminURL string `json:"admin_url"`
		} `json:"nodes"`
	}
	if err := a.decodeJSON(&document); err != nil {
		return nil, err
	}
	var addresses, endpointAddresses []string
	isNodeURL := map[string]bool{}
	for _, node := range document.Nodes {
		isNodeURL[node.URL] = true
		if node.AdminURL != "" {
			addresses = append(addresses, node.AdminURL)
			if slices.ContainsFunc(a.client.endpoints.endpoints, func(e *endpoint) bool { return e.baseURL == node.URL }) {
				endpointAddresses = append(endpointAddresses, node.AdminURL)
			}
		}
	}
	hasLoadBalancer := slices.ContainsFunc(a.client.endpoints.endpoints, func(e *endpoint) bool { return !isNodeURL[e.baseURL] })
	if len(endpointAddresses) > 0 && !hasLoadBalancer {
		addresses = endpointAddresses
	}
	if len(addresses) == 0 {
		return nil, a.wrapError(errors.New("response lists no admin_url"))
	}
	return a.client.newEndpointSet(addresses)
}
