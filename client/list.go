package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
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
		for cursor := ""; ; {
			page, err := c.fetchPage(ctx, path, cursor)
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

func (c *Client) fetchPage(ctx context.Context, path, cursor string) (page listPage, err error) {
	adminEndpoints, err := c.getAdminEndpoints(ctx)
	if err != nil {
		return listPage{}, err
	}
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

// getAdminEndpoints discovers the admin endpoints on first use, unless they are
// configured.
func (c *Client) getAdminEndpoints(ctx context.Context) (*endpointSet, error) {
	if known := c.adminEndpoints.Load(); known != nil {
		return known, nil
	}
	var discovered *endpointSet
	discovery := request{method: http.MethodGet, path: "/v1/discovery", header: c.newAuthorizedHeader(), isHedged: true}
	err := c.executeRequest(ctx, c.endpoints, discovery, func(a *attempt) (err error) {
		discovered, err = readAdminEndpoints(a)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("discover admin endpoints: %w", err)
	}
	c.adminEndpoints.Store(discovered)
	return discovered, nil
}

func readAdminEndpoints(a *attempt) (*endpointSet, error) {
	var document struct {
		Nodes []struct {
			AdminURL string `json:"admin_url"`
		} `json:"nodes"`
	}
	if err := a.decodeJSON(&document); err != nil {
		return nil, err
	}
	var addresses []string
	for _, node := range document.Nodes {
		if node.AdminURL != "" {
			addresses = append(addresses, node.AdminURL)
		}
	}
	if len(addresses) == 0 {
		return nil, a.wrapError(errors.New("response lists no admin_url"))
	}
	return a.client.newEndpointSet(addresses)
}
