package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
	"github.com/coralreel/coralreel/internal/platform/textinput"
)

// maxKnownEndpoints bounds the endpoints that a client remembers from play URLs and redirects.
const maxKnownEndpoints = 8192

type endpoint struct {
	baseURL   string
	client    *Client
	model     *latency.Model
	source    *latency.Source
	healthyAt atomic.Pointer[time.Time] // nil unless it passed a check of FindEndpoint
	isProbing atomic.Bool
}

func (c *Client) newEndpoint(baseURL string, model *latency.Model, machine *latency.Machine) *endpoint {
	e := &endpoint{baseURL: baseURL, client: c, model: model}
	e.source = model.NewSource(machine, func() {
		e.startHealthProbe(max(minProbeTimeout, latency.GetLateLimit(model.GetTypicalLatency())))
	})
	return e
}

func (e *endpoint) recordFailure() { e.source.RecordFailure(e.client.getElapsed()) }

// recordError takes the retryable error of an attempt. Retry-After comes from a working node and may concern one
// video only, so other operations avoid that node only once another has served the request.
//
// After a stall the endpoint is silent until it answers a probe. An operation that tried it instead would wait for another StallTimeout.
func (e *endpoint) recordError(err error) {
	if getRetryAfter(err) == 0 {
		e.recordFailure()
	}
	if errors.Is(err, errStalled) {
		e.source.RecordRequest(e.client.getElapsed())
	}
}

// endpointSet is the endpoints that can take a request. It is immutable.
type endpointSet struct {
	endpoints      []*endpoint
	latency.Choice // of endpoints, at the same indexes
	// videoTargets has the path and the query of the play URLs of the first endpoints.
	videoTargets []string
}

// newEndpointSet shuffles the endpoints, so that the nodes of a failed machine or region are not tried in sequence.
func (c *Client) newEndpointSet(addresses []string) (*endpointSet, error) {
	var baseURLs []string
	for _, address := range addresses {
		baseURL, err := endpointurl.Parse(textinput.TrimText(address), c.options.RootCAs != nil)
		if err != nil {
			return nil, err
		}
		baseURLs = append(baseURLs, baseURL)
	}
	rand.Shuffle(len(baseURLs), func(a, b int) { baseURLs[a], baseURLs[b] = baseURLs[b], baseURLs[a] })
	set, model := new(endpointSet), &latency.Model{AcceptedLatency: c.options.HedgeDelay}
	for index, machine := range latency.AssignMachines(baseURLs) {
		e := c.newEndpoint(baseURLs[index], model, machine)
		set.endpoints, set.Sources = append(set.endpoints, e), append(set.Sources, e.source)
	}
	return set, nil
}

func (s endpointSet) withPreferred(preferred []int) *endpointSet {
	s.Preferred = preferred
	return &s
}

// withEndpoint returns a set that contains e, and the index of e in it.
func (s endpointSet) withEndpoint(e *endpoint) (*endpointSet, int) {
	if !slices.Contains(s.endpoints, e) {
		s.endpoints, s.Sources = append(slices.Clip(s.endpoints), e), append(slices.Clip(s.Sources), e.source)
	}
	return &s, slices.Index(s.endpoints, e)
}

// knownEndpoints has the configured endpoints, and those that play URLs and redirects have named.
type knownEndpoints struct {
	mutex         sync.Mutex
	endpointByURL map[string]*endpoint
}

// getEndpoint needs a configured endpoint, whose model the result shares.
func (c *Client) getEndpoint(baseURL string) *endpoint {
	known := &c.knownEndpoints
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if known.endpointByURL == nil || len(known.endpointByURL) >= len(c.endpoints.endpoints)+maxKnownEndpoints {
		known.endpointByURL = map[string]*endpoint{}
		for _, e := range c.endpoints.endpoints {
			known.endpointByURL[e.baseURL] = e
		}
	}
	if known.endpointByURL[baseURL] == nil {
		known.endpointByURL[baseURL] = c.newEndpoint(baseURL, c.endpoints.endpoints[0].model, nil)
	}
	return known.endpointByURL[baseURL]
}
