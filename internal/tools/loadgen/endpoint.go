package loadgen

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/routing"
)

// endpoint is one node as a load balancer sees it: a connection pool and a health state.
type endpoint struct {
	*connectionPool

	responseTime    atomic.Int64 // client.getElapsed() when the node last sent bytes
	unansweredCount atomic.Int64 // requests sent since responseTime
	isEjected       atomic.Bool  // new requests avoid the node until it answers a health probe

	probeMutex   sync.Mutex
	probeDone    chan struct{} // non-nil while a probe is in flight
	probeEndTime time.Duration // client.getElapsed() when the last probe ended
}

// region is the set of endpoints that one region's clients use.
type region struct {
	name      string
	endpoints []*endpoint
	router    routing.Router // of endpoints; the zero value has no routes
	isProxy   bool           // The only endpoint is a proxy. Failover is its job, so a request has one attempt.
}

// selectEndpoint draws uniformly among the region's endpoints, avoiding ejected ones and excluded.
// If every draw fails it returns the last, because a load balancer fails open.
func (c *client) selectEndpoint(r *region, excluded *endpoint) *endpoint {
	const maxDrawCount = 16
	var selected *endpoint
	for range maxDrawCount {
		candidate := r.endpoints[rand.IntN(len(r.endpoints))]
		if candidate == excluded {
			continue
		}
		if selected = candidate; !selected.isEjected.Load() {
			break
		}
		c.startProbe(selected, ejectedProbeInterval)
	}
	return cmp.Or(selected, excluded)
}
