package loadgen

import (
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/throttle"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

const maxAttemptCount = 3 // per request and per hedge, without a redirect

// operation is one request with its failovers and its hedge.
type operation struct {
	client      *client
	region      *region
	video       *Video
	play        *playEntry // nil unless the read has play URLs
	feedPage    *feedPage  // nil unless this is its request for play URLs
	startOffset int64
	lengthBytes int64 // execute sets it, unless isRange
	isRange     bool
	isUpload    bool
	isViral     bool // it ignores the routes, as the Go client does for a video above a rate
	canHedge    bool
	isTraced    bool // it asks for Server-Timing
	deadline    time.Time
	permit      throttle.Permit                // zero unless the read has passed its region's throttle
	bodyTimeout time.Duration                  // if positive, it replaces the deadline of a read once its header has arrived
	onDone      func(id videoid.ID, err error) // called exactly once, by the deadline

	// responseTime is client.getElapsed() when the latency measurement ended, or 0 before.
	responseTime  atomic.Int64
	tracedAttempt atomic.Pointer[tracedAttempt]

	mutex sync.Mutex
	hedgeState
	route        route       // of the original request's latest attempt, which went to index
	index        int         //
	watchdog     *time.Timer // nil if the operation cannot hedge
	runningCount int         // 1, or 2 while the request and its hedge race
	isDone       bool
}

// attempt is one request to one endpoint.
type attempt struct {
	endpoint             *endpoint
	isHedge, isDuplicate bool
	redirectTarget       string // the path and the query of a redirect's location, or empty
	sentAt, interimDelay time.Duration
	isAnswered           bool
}

// execute returns when the original request ends. A hedge may have called onDone earlier or may do so later.
// isReusable says that no other goroutine refers to the operation.
func (o *operation) execute() (isReusable bool) {
	if !o.isRange && o.video != nil {
		o.lengthBytes = o.client.content.GetSizeBytes(o.video.Index)
	}
	now, route := o.client.getElapsed(), o.findRoute()
	index := o.client.selectEndpoint(&route, latency.NoIndex, now)
	o.mutex.Lock()
	o.runningCount = 1
	delay := o.startWatchLocked(route, index, now)
	isWatched := o.canHedge && len(route.endpoints) > 1
	if isWatched && o.watchdog == nil {
		o.watchdog = time.AfterFunc(delay, o.checkHedge)
	} else if isWatched {
		o.watchdog.Reset(delay)
	}
	o.mutex.Unlock()
	o.sendWithFailover(route, attempt{endpoint: route.endpoints[index], sentAt: now})
	o.mutex.Lock() // checkHedge resets the watchdog before it unlocks.
	defer o.mutex.Unlock()
	return !isWatched || o.watchdog.Stop()
}

// isTimed reports whether the attempts are samples of their endpoints' latency.
func (o *operation) isTimed() bool { return !o.isUpload && !o.client.isPlain }

func (o *operation) findRoute() route {
	if o.play != nil && o.play.route.endpoints != nil {
		return o.play.route
	}
	route := o.region.route
	if o.video != nil && !o.isUpload && !o.isViral {
		route.Preferred = o.region.router.FindEndpoints(o.video.ID)
	}
	return route
}

func (o *operation) sendWithFailover(route route, a attempt) {
	for attemptCount := 1; ; {
		id, err := o.sendOnce(&a)
		failed, now := a.endpoint, o.client.getElapsed()
		var index int
		if location, target := o.findRedirect(err); location != nil && a.redirectTarget == "" {
			o.client.redirectCount.Add(1)
			route, a.redirectTarget = o.region.route, target
			index = slices.Index(route.endpoints, location)
		} else if isConnectionError(err) && !errors.Is(err, errConnectionLimit) && !o.region.isProxy && time.Now().Before(o.deadline) {
			failed.source.RecordFailure(now)
			failed.closeIdleConnections(false) // they most likely broke as well
			if attemptCount++; attemptCount > maxAttemptCount {
				o.endAttempts(id, err)
				return
			}
			o.client.failoverCount.Add(1) // Also if the hedge has already served the request from another node.
			index = o.client.selectEndpoint(&route, slices.Index(route.endpoints, failed), now)
		} else {
			o.endAttempts(id, err)
			return
		}
		a.endpoint, a.sentAt, a.isAnswered = route.endpoints[index], now, false
		o.mutex.Lock()
		if !a.isHedge && !o.isHedged {
			o.startWatchLocked(route, index, now)
			o.redirectTarget = a.redirectTarget
		}
		isDone := o.isDone
		o.mutex.Unlock()
		if isDone {
			return
		}
	}
}

// findRedirect returns nil unless err is a redirect to a node of the region.
func (o *operation) findRedirect(err error) (e *endpoint, target string) {
	if getStatus(err) != http.StatusTemporaryRedirect {
		return nil, ""
	}
	response, _ := errors.AsType[*statusError](err)
	location, err := url.Parse(response.location)
	if err != nil {
		return nil, ""
	}
	return o.region.endpointByHost[location.Host], location.RequestURI()
}

func (o *operation) sendOnce(a *attempt) (id videoid.ID, err error) {
	e, pool := a.endpoint, a.endpoint.connectionPool
	if o.play != nil {
		pool = o.play.page.selectPool(e)
	}
	e.source.AddOpenRequests(1)
	defer e.source.AddOpenRequests(-1)
	if o.isTimed() {
		a.interimDelay = o.region.model.GetInterimDelay()
		e.source.RecordRequest(a.sentAt)
	}
	err = o.client.withConnection(pool, o.deadline, func(connection net.Conn, memory *buffers) (isReusable bool, err error) {
		switch {
		case o.isUpload:
			id, isReusable, err = o.uploadVideo(e, connection, memory)
			return isReusable, err
		case o.feedPage != nil:
			return o.requestPlayURLs(a, connection, memory)
		}
		return o.readVideo(a, connection, memory)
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
