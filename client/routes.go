package client

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	routeRefreshInterval = time.Minute
	routeFetchTimeout    = 10 * time.Second
	// maxRouteWait bounds the delay of a client's first reads, which wait for the routes.
	maxRouteWait = 200 * time.Millisecond
	// maxRoutedViewsPerSecond is the rate above which this client spreads a video over all endpoints.
	maxRoutedViewsPerSecond = 50
)

// videoRoutes knows which endpoints store a video.
type videoRoutes struct {
	mutex       sync.Mutex
	router      routing.Router
	requestedAt time.Time
	ready       <-chan struct{} // closed once the first fetch has ended, or maxRouteWait has passed

	// The views by videoid.ID.GetHash, in the second that began at countedSince and in the one before.
	viewCounts, previousViewCounts map[uint64]int
	countedSince                   time.Time
}

// findRoute returns the endpoints in the order in which to ask them for id. isView says that the read starts at offset 0.
func (c *Client) findRoute(ctx context.Context, id videoid.ID, isView bool) *endpointSet {
	if len(c.endpoints.endpoints) < 2 {
		return c.endpoints
	}
	select {
	case <-c.refreshRoutes():
	case <-ctx.Done():
	}
	routes := &c.routes
	routes.mutex.Lock()
	defer routes.mutex.Unlock()
	if routes.countViews(id, isView) > maxRoutedViewsPerSecond {
		return c.endpoints
	}
	return c.endpoints.withPreferred(routes.router.FindEndpoints(id))
}

// countViews returns the views per second of id. The caller holds the mutex.
func (routes *videoRoutes) countViews(id videoid.ID, isView bool) int {
	if elapsed := time.Since(routes.countedSince); elapsed >= time.Second {
		routes.previousViewCounts, routes.viewCounts, routes.countedSince = routes.viewCounts, map[uint64]int{}, time.Now()
		if elapsed >= 2*time.Second {
			routes.previousViewCounts = nil
		}
	}
	if isView {
		routes.viewCounts[id.GetHash()]++
	}
	return max(routes.viewCounts[id.GetHash()], routes.previousViewCounts[id.GetHash()])
}

// refreshRoutes starts a fetch if one is due, and returns videoRoutes.ready.
func (c *Client) refreshRoutes() <-chan struct{} {
	routes := &c.routes
	routes.mutex.Lock()
	defer routes.mutex.Unlock()
	if time.Since(routes.requestedAt) >= routeRefreshInterval {
		waiting, endWait := context.WithTimeout(context.Background(), maxRouteWait)
		if routes.requestedAt = time.Now(); routes.ready == nil {
			routes.ready = waiting.Done()
		}
		go func() {
			defer endWait()
			c.fetchRoutes()
		}()
	}
	return routes.ready
}

// fetchRoutes keeps the previous routes after an error, because any node answers for any video.
func (c *Client) fetchRoutes() {
	ctx, cancel := context.WithTimeout(context.Background(), routeFetchTimeout)
	defer cancel()
	var table routing.Table
	get := request{method: http.MethodGet, path: routing.Path, isHedged: true}
	if c.executeRequest(ctx, c.endpoints, get, func(a *attempt) error { return a.decodeJSON(&table) }) != nil {
		return
	}
	var urls []string
	for _, endpoint := range c.endpoints.endpoints {
		urls = append(urls, endpoint.baseURL)
	}
	router := routing.NewRouter(table, urls)
	c.routes.mutex.Lock()
	defer c.routes.mutex.Unlock()
	c.routes.router = router
}
