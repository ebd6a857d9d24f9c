package loadgen

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
)

// client sends verified reads and uploads to the nodes of a region. It keeps no cache and knows no placement. Like the
// Go client it chooses and hedges through package latency, but it has its own sockets, which cost less CPU time.
// It fails over after a connection error, but never after a response, so a 503 is a failure.
type client struct {
	protocol            Protocol
	content             *Content
	authorizationHeader string
	regions             []*region
	createdAt           time.Time
	bufferPool          sync.Pool
	connectionCounts    connectionCounts
	dialContext         context.Context // ends when the client closes
	cancelDials         context.CancelFunc
	stallTimeout        time.Duration // as client.Options.StallTimeout

	isPlain                            bool // selects the rules of plain.go
	plainHedgeBudget, plainProbeBudget latency.Budget

	failoverCount, hedgeCount, lostHedgeCount, probeCount, redirectCount atomic.Uint64
	wrongResponseCount                                                   atomic.Uint64 // includes attempts that lost to a hedge
}

func newClient(target Target, library *Library) (*client, error) {
	regionNames, err := target.getClientRegions()
	if err != nil {
		return nil, err
	}
	c := &client{
		protocol: target.Protocol, content: NewContent(library.Seed, library.Size), createdAt: time.Now(),
		stallTimeout: getRequestTimeout(library.Size) / stallsPerTimeout,
		isPlain:      target.Protocol != nil, // Another store sends no interim responses.
	}
	c.bufferPool.New = func() any { return newBuffers(library.Size) }
	if c.protocol == nil {
		c.protocol = coralreelProtocol{}
	}
	if target.Token != "" {
		c.authorizationHeader = "Authorization: Bearer " + target.Token + "\r\n"
	}
	for _, name := range regionNames {
		r, err := c.newRegion(target, name)
		if err != nil {
			return nil, err
		}
		c.regions = append(c.regions, r)
	}
	c.dialContext, c.cancelDials = context.WithCancel(context.Background())
	return c, nil
}

// closeConnections closes idle connections now, and the others when their attempt ends.
func (c *client) closeConnections() {
	c.cancelDials()
	for _, r := range c.regions {
		for _, e := range r.endpoints {
			e.closeIdleConnections(true)
		}
	}
}

// getElapsed returns a monotonic time that fits an atomic integer.
func (c *client) getElapsed() time.Duration { return time.Since(c.createdAt) }

func (c *client) recordResponse(e *endpoint) time.Duration {
	now := c.getElapsed()
	e.source.RecordResponse(now)
	return now
}

// selectEndpoint returns an index in route.endpoints. excludedIndex may be latency.NoIndex.
func (c *client) selectEndpoint(route *route, excludedIndex int, now time.Duration) int {
	if c.isPlain {
		return route.selectPlainEndpoint(excludedIndex, now)
	}
	return route.Select(excludedIndex, now)
}

func isConnectionError(err error) bool {
	return err != nil && getStatus(err) == 0 && !errors.Is(err, errWrongBytes) && !errors.Is(err, errHedgeLost)
}

// getStatus returns the HTTP status behind err, or 0.
func getStatus(err error) int {
	if response, ok := errors.AsType[*statusError](err); ok {
		return response.status
	}
	return 0
}
