package loadgen

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const maxAttemptCount = 3 // per request and per hedge

// client sends verified reads and uploads to random nodes of a region. It keeps no cache and knows no
// placement. It fails over after a connection error, but never after a response, so a 503 is a failure.
type client struct {
	protocol            Protocol
	content             *Content
	authorizationHeader string
	regions             []*region
	createdAt           time.Time
	bufferPool          sync.Pool
	idleConnectionCount atomic.Int64
	dialContext         context.Context // ends when the client closes
	cancelDials         context.CancelFunc
	hedgeBudget         requestBudget
	probeBudget         requestBudget

	failoverCount, hedgeCount, probeCount atomic.Uint64
	wrongResponseCount                    atomic.Uint64 // includes attempts that lost to a hedge
}

func newClient(target Target, library *Library) (*client, error) {
	regionNames, err := target.getClientRegions()
	if err != nil {
		return nil, err
	}
	c := &client{protocol: target.Protocol, content: NewContent(library.Seed, library.Size), createdAt: time.Now()}
	c.bufferPool.New = func() any { return newBuffers(library.Size) }
	if c.protocol == nil {
		c.protocol = coralreelProtocol{}
	}
	if target.Token != "" {
		c.authorizationHeader = "Authorization: Bearer " + target.Token + "\r\n"
	}
	for _, name := range regionNames {
		r := &region{name: name, isProxy: target.ProxyURL != ""}
		for _, entryURL := range target.listEntryURLs(name) {
			pool, err := newConnectionPool(entryURL, &c.idleConnectionCount)
			if err != nil {
				return nil, err
			}
			r.endpoints = append(r.endpoints, &endpoint{connectionPool: pool})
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
	e.responseTime.Store(int64(now))
	e.unansweredCount.Store(0)
	return now
}

// operation is one request with its failovers and its hedge.
type operation struct {
	client      *client
	region      *region
	video       *Video
	startOffset int64
	lengthBytes int64 // execute sets it, unless isRange
	isRange     bool
	isUpload    bool
	isViral     bool // it ignores the routes, as the Go client does for a video above a rate
	canHedge    bool
	isTraced    bool // it asks for Server-Timing
	deadline    time.Time
	bodyTimeout time.Duration                  // if positive, it replaces the deadline of a read once its header has arrived
	onDone      func(id videoid.ID, err error) // called exactly once, by the deadline

	// responseTime is client.getElapsed() when the latency measurement ended, or 0 before.
	responseTime  atomic.Int64
	tracedAttempt atomic.Pointer[tracedAttempt]

	mutex        sync.Mutex
	endpoint     *endpoint   // of the latest attempt
	watchdog     *time.Timer // nil if the operation cannot hedge
	runningCount int         // 1, or 2 while the request and its hedge race
	isDone       bool
}

// execute returns when the original request ends. A hedge may have called onDone earlier or may do so later.
// isReusable says that no other goroutine refers to the operation.
func (o *operation) execute() (isReusable bool) {
	if !o.isRange {
		o.lengthBytes = o.client.content.GetSizeBytes(o.video.Index)
	}
	o.client.hedgeBudget.recordRequest()
	o.client.probeBudget.recordRequest()
	first := o.selectFirstEndpoint()
	o.mutex.Lock()
	o.endpoint, o.runningCount = first, 1
	isWatched := o.canHedge && len(o.region.endpoints) > 1
	if isWatched && o.watchdog == nil {
		o.watchdog = time.AfterFunc(hedgeDelay, o.hedgeIfUnresponsive)
	} else if isWatched {
		o.watchdog.Reset(hedgeDelay)
	}
	o.mutex.Unlock()
	o.sendWithFailover(first)
	o.mutex.Lock() // hedgeIfUnresponsive resets the watchdog before it unlocks.
	defer o.mutex.Unlock()
	return !isWatched || o.watchdog.Stop()
}

func (o *operation) hedgeIfUnresponsive() {
	o.mutex.Lock()
	current, wasDone := o.endpoint, o.isDone
	o.mutex.Unlock()
	isUnresponsive := !wasDone && o.client.hedgeBudget.canUse(hedgeLimit) && o.client.hasStoppedResponding(current)

	o.mutex.Lock()
	shouldHedge := !o.isDone && isUnresponsive && o.endpoint == current && o.client.hedgeBudget.tryUse(hedgeLimit)
	if shouldHedge {
		o.runningCount++
	} else if !o.isDone {
		o.watchdog.Reset(recheckInterval)
	}
	o.mutex.Unlock()
	if shouldHedge {
		o.client.hedgeCount.Add(1)
		o.sendWithFailover(o.client.selectEndpoint(o.region, current))
	}
}

func (o *operation) sendWithFailover(e *endpoint) {
	for attemptCount := 1; ; attemptCount++ {
		id, err := o.sendOnce(e)
		if !isConnectionError(err) || errors.Is(err, errConnectionLimit) || o.region.isProxy || !time.Now().Before(o.deadline) {
			o.endAttempts(id, err)
			return
		}
		e.isEjected.Store(true)
		e.closeIdleConnections(false) // they most likely broke as well
		e = o.client.selectEndpoint(o.region, e)
		o.mutex.Lock()
		o.endpoint = e
		isDone := o.isDone
		o.mutex.Unlock()
		if attemptCount < maxAttemptCount { // Also if the hedge has already served the request from another node.
			o.client.failoverCount.Add(1)
		}
		if isDone || attemptCount == maxAttemptCount {
			o.endAttempts(id, err)
			return
		}
	}
}

func (o *operation) sendOnce(e *endpoint) (id videoid.ID, err error) {
	e.unansweredCount.Add(1)
	err = o.client.withConnection(e, o.deadline, func(connection net.Conn, memory *buffers) (isReusable bool, err error) {
		if !o.isUpload {
			return o.readVideo(e, connection, memory)
		}
		id, isReusable, err = o.uploadVideo(e, connection, memory)
		return isReusable, err
	})
	return id, err
}

// endAttempts completes the operation, unless it failed and its other branch may still succeed.
// Wrong bytes always fail it.
func (o *operation) endAttempts(id videoid.ID, err error) {
	isWrong := errors.Is(err, errWrongBytes)
	if isWrong {
		o.client.wrongResponseCount.Add(1)
	}
	o.mutex.Lock()
	o.runningCount--
	isDeciding := !o.isDone && (err == nil || isWrong || o.runningCount == 0)
	o.isDone = o.isDone || isDeciding
	o.mutex.Unlock()
	if isDeciding {
		o.onDone(id, err)
	}
}

func isConnectionError(err error) bool {
	return err != nil && getStatus(err) == 0 && !errors.Is(err, errWrongBytes)
}

// getStatus returns the HTTP status behind err, or 0.
func getStatus(err error) int {
	if response, ok := errors.AsType[*statusError](err); ok {
		return response.status
	}
	return 0
}
