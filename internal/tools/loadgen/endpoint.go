package loadgen

import (
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/throttle"
)

const probeTimeout = time.Second

// endpoint is one node as a client sees it.
type endpoint struct {
	*connectionPool
	url       string
	source    *latency.Source
	isProbing atomic.Bool
}

// route is the set of endpoints that can take a request.
type route struct {
	endpoints      []*endpoint
	latency.Choice // of endpoints, at the same indexes
}

// region is the set of endpoints that one region's clients use.
type region struct {
	route
	name           string
	model          latency.Model
	viewThrottle   throttle.Throttle // unused without Workload.HasRetryBudget
	endpointByHost map[string]*endpoint
	router         routing.Router // of endpoints; the zero value has no routes
	isProxy        bool           // The only endpoint is a proxy. Failover is its job, so a request has one attempt.
}

// newRegion shuffles the endpoints, so that the nodes of one machine do not get their turns in sequence.
func (c *client) newRegion(target Target, name string) (*region, error) {
	r := &region{name: name, isProxy: target.ProxyURL != "", endpointByHost: map[string]*endpoint{}}
	urls := target.listEntryURLs(name)
	rand.Shuffle(len(urls), func(left, right int) { urls[left], urls[right] = urls[right], urls[left] })
	for index, machine := range latency.AssignMachines(urls) {
		pool, err := newConnectionPool(urls[index], &c.connectionCounts)
		if err != nil {
			return nil, err
		}
		e := &endpoint{connectionPool: pool, url: urls[index]}
		e.source = r.model.NewSource(machine, func() { c.startProbe(e) })
		r.endpoints, r.Sources, r.endpointByHost[e.host] = append(r.endpoints, e), append(r.Sources, e.source), e
	}
	return r, nil
}

// startProbe sends GET /healthz, unless a probe is in flight. The endpoint is silent until it responds.
func (c *client) startProbe(e *endpoint) {
	if e.isProbing.Swap(true) {
		return
	}
	c.probeCount.Add(1)
	e.source.RecordRequest(c.getElapsed())
	go func() {
		defer e.isProbing.Store(false)
		var response smallResponse
		err := c.withConnection(e.connectionPool, time.Now().Add(probeTimeout), func(connection net.Conn, _ *buffers) (_ bool, err error) {
			response, err = e.requestHealth(connection)
			return response.isReusable, err
		})
		if response.status == http.StatusServiceUnavailable {
			e.source.RecordFailure(c.getElapsed())
		}
		if err == nil {
			c.recordResponse(e)
		}
	}()
}

func (e *endpoint) requestHealth(connection net.Conn) (smallResponse, error) {
	if _, err := connection.Write([]byte("GET /healthz HTTP/1.1\r\nHost: " + e.host + "\r\n\r\n")); err != nil {
		return smallResponse{}, err
	}
	return readSmallResponse(connection)
}
