package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// The first page of a listing has initialPageSize, and the others have maxPageSize. If one of those fails, as
// on slow links between regions or on a node of 0.4.0, the rest of the listing uses initialPageSize.
const (
	initialPageSize = 1000
	maxPageSize     = 50000
)

// Part is one of Count disjoint parts of a library, with an Index from 0. The zero value is the whole library.
type Part = videoid.Part

// HiddenVideo is a video that is blocked, or deleted and within its retention.
type HiddenVideo struct {
	Video
	State
}

// List iterates over all durable videos that are not deleted, including the blocked ones, fetching a page at a time.
// An error is the last element. It needs a list or admin token.
func (c *Client) List(ctx context.Context) iter.Seq2[Video, error] {
	return c.ListPart(ctx, Part{})
}

// ListDeleted is List for the videos that are deleted permanently.
func (c *Client) ListDeleted(ctx context.Context) iter.Seq2[Video, error] {
	return c.ListDeletedPart(ctx, Part{})
}

// ListPart is List for one part of the library, so that processes can share the work.
func (c *Client) ListPart(ctx context.Context, part Part) iter.Seq2[Video, error] {
	return omitStates(c.listPages(ctx, pageQuery{path: videosPath, part: part}))
}

// ListDeletedPart is ListPart for the videos that are deleted permanently.
func (c *Client) ListDeletedPart(ctx context.Context, part Part) iter.Seq2[Video, error] {
	return omitStates(c.listPages(ctx, pageQuery{path: "/v1/tombstones", part: part}))
}

// ListBlocked is ListPart for the blocked videos, including those that are also within their retention.
func (c *Client) ListBlocked(ctx context.Context, part Part) iter.Seq2[HiddenVideo, error] {
	return c.listPages(ctx, pageQuery{path: videosPath, part: part, state: "blocked"})
}

// ListRetained is ListPart for the videos that were deleted at deletedSince or later, and that Restore can still bring back.
// The zero time selects all of them.
func (c *Client) ListRetained(ctx context.Context, part Part, deletedSince time.Time) iter.Seq2[HiddenVideo, error] {
	return c.listPages(ctx, pageQuery{path: videosPath, part: part, state: "retained", deletedSince: deletedSince})
}

func omitStates(videos iter.Seq2[HiddenVideo, error]) iter.Seq2[Video, error] {
	return func(yield func(Video, error) bool) {
		videos(func(video HiddenVideo, err error) bool { return yield(video.Video, err) })
	}
}

func (c *Client) listPages(ctx context.Context, firstQuery pageQuery) iter.Seq2[HiddenVideo, error] {
	firstQuery.limit = initialPageSize
	return func(yield func(HiddenVideo, error) bool) {
		adminEndpoints, err := c.findAdminEndpoints(ctx)
		if err != nil {
			yield(HiddenVideo{}, fmt.Errorf("list videos: discover admin endpoints: %w", err))
			return
		}
		query, maxLimit := firstQuery, maxPageSize
		for {
			page, err := c.fetchPage(ctx, adminEndpoints, query)
			if err != nil && query.limit > initialPageSize {
				query.limit, maxLimit = initialPageSize, initialPageSize
				continue
			}
			if err != nil {
				yield(HiddenVideo{}, fmt.Errorf("list videos: %w", err))
				return
			}
			for _, video := range page.videos {
				if !yield(video, nil) {
					return
				}
			}
			if page.nextCursor == "" {
				return
			}
			query.cursor, query.limit = page.nextCursor, maxLimit
		}
	}
}

type pageQuery struct {
	path, cursor string
	part         Part
	limit        int
	state        string // Empty, unless the listing is of hidden videos.
	deletedSince time.Time
}

type listPage struct {
	videos     []HiddenVideo
	nextCursor string
}

func (c *Client) fetchPage(ctx context.Context, adminEndpoints *endpointSet, query pageQuery) (page listPage, err error) {
	parameters := url.Values{"cursor": {query.cursor}, "limit": {strconv.Itoa(query.limit)}, "part": {query.part.String()}}
	if query.state != "" {
		parameters.Set("state", query.state)
	}
	if !query.deletedSince.IsZero() {
		parameters.Set("deleted_since", query.deletedSince.UTC().Format(time.RFC3339Nano))
	}
	listing := request{method: http.MethodGet, path: query.path + "?" + parameters.Encode(), header: c.newAuthorizedHeader()}
	listing.waitsForWorkingEndpoint = query.limit == initialPageSize // A larger page has a smaller one to fall back to.
	err = c.executeRequest(ctx, adminEndpoints, listing, func(a *attempt) (err error) {
		page, err = readPage(a, query)
		if err == nil && query.cursor != "" && page.nextCursor == query.cursor {
			return a.wrapError(errors.New("next_cursor equals the requested cursor"))
		}
		return err
	})
	return page, err
}

func readPage(a *attempt, query pageQuery) (listPage, error) {
	var document struct {
		IDs        []string `json:"ids"`
		States     []State  `json:"states"`
		NextCursor string   `json:"next_cursor"`
	}
	if err := a.decodeJSON(&document); err != nil {
		return listPage{}, err
	}
	switch {
	case query.state == "":
		document.States = make([]State, len(document.IDs))
	case document.States == nil: // A node of release 0.6.0 ignores the parameter, and no video of its cluster is hidden.
		return listPage{}, nil
	case len(document.States) != len(document.IDs):
		return listPage{}, a.wrapError(fmt.Errorf("a page has stateCount=%d and idCount=%d", len(document.States), len(document.IDs)))
	}
	page := listPage{videos: make([]HiddenVideo, 0, len(document.IDs)), nextCursor: document.NextCursor}
	for index, text := range document.IDs {
		id, err := videoid.Parse(text)
		if err != nil {
			return listPage{}, a.wrapError(fmt.Errorf("%w in a page: %w", ErrInvalidID, err))
		}
		if query.part.Contains(id) { // During an upgrade, a node of 0.4.0 lists every part.
			page.videos = append(page.videos, HiddenVideo{describeVideo(id), document.States[index]})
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
