package client

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/endpointurl"
	"github.com/coralreel/coralreel/internal/platform/textinput"
)

// avoidancePeriod is how long other endpoints are preferred to one that failed.
const avoidancePeriod = 5 * time.Second

type endpoint struct {
	baseURL  string
	failedAt atomic.Pointer[time.Time] // nil if it never failed
	// stalledAt is the time of the last attempt that timed out or found the endpoint silent, or nil.
	stalledAt atomic.Pointer[time.Time]
	health    endpointHealth
	client    *Client

	openAttemptCount atomic.Int64
	setAttemptCount  *atomic.Int64 // the sum of openAttemptCount in this endpoint's set
}

func (e *endpoint) addOpenAttempts(count int64) {
	e.openAttemptCount.Add(count)
	e.setAttemptCount.Add(count)
}

func (e *endpoint) recordFailure() { e.failedAt.Store(new(time.Now())) }

// recordError takes the retryable error of an attempt. Retry-After comes from a working node and may concern one
// video only, so other operations avoid that node only once another has served the request.
func (e *endpoint) recordError(err error) {
	if getRetryAfter(err) == 0 {
		e.recordFailure()
	}
	if errors.Is(err, errStalled) {
		e.stalledAt.Store(new(time.Now()))
	}
}

// hasFailedRecently remains true after a stall until the endpoint responds, for which it starts a probe.
// An operation that tried it instead would wait for another StallTimeout.
func (e *endpoint) hasFailedRecently() bool {
	if failedAt := e.failedAt.Load(); failedAt != nil && time.Since(*failedAt) < avoidancePeriod {
		return true
	}
	stalledAt := e.stalledAt.Load()
	isHung := stalledAt != nil && !e.health.hasRespondedSince(*stalledAt)
	if isHung {
		e.client.startHealthProbe(e, e.client.options.StallTimeout)
	}
	return isHung
}

// endpointSet is a ring of endpoints. Its order is random, so that the nodes of
// a failed machine or region are not tried in sequence.
type endpointSet struct {
	endpoints      []*endpoint
	operationCount *atomic.Uint32 // selects the first endpoint of each operation
	preferred      []int          // indexes of the endpoints to try before the ring
}

func (c *Client) newEndpointSet(addresses []string) (*endpointSet, error) {
	set := &endpointSet{operationCount: new(atomic.Uint32)}
	setAttemptCount := new(atomic.Int64)
	for _, address := range addresses {
		baseURL, err := endpointurl.Parse(textinput.TrimText(address), c.options.RootCAs != nil)
		if err != nil {
			return nil, err
		}
		set.endpoints = append(set.endpoints, &endpoint{baseURL: baseURL, client: c, setAttemptCount: setAttemptCount})
	}
	rand.Shuffle(len(set.endpoints), func(a, b int) { set.endpoints[a], set.endpoints[b] = set.endpoints[b], set.endpoints[a] })
	return set, nil
}

func (s *endpointSet) withPreferred(preferred []int) *endpointSet {
	return &endpointSet{endpoints: s.endpoints, operationCount: s.operationCount, preferred: preferred}
}

// isAboveLoadBound reports whether an endpoint's open attempts exceed the mean by a quarter and by maxExcessAttempts.
func (s *endpointSet) isAboveLoadBound(index int) bool {
	e := s.endpoints[index]
	return e.openAttemptCount.Load() >= e.setAttemptCount.Load()*5/4/int64(len(s.endpoints))+maxExcessAttempts
}

// findNext returns the index of the first endpoint after index that has not
// failed recently. If all have, it returns the next index.
func (s *endpointSet) findNext(index int) int {
	for distance := range s.endpoints {
		if next := (index + 1 + distance) % len(s.endpoints); !s.endpoints[next].hasFailedRecently() {
			return next
		}
	}
	return (index + 1) % len(s.endpoints)
}
