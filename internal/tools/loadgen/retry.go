package loadgen

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// The retrying client of Workload.HasRetries behaves like independent players. It ignores Retry-After.
const (
	attemptTimeout        = 2 * time.Second
	maxPlayerRetryCount   = 3
	firstPlayerRetryDelay = 100 * time.Millisecond
	// maxRetryingInFlightCount is high, because a request holds no buffer while it waits for its retry.
	maxRetryingInFlightCount = 1 << 20
	// maxRetryingConnectionCount keeps one instance within a limit of 20,000 descriptors. Each node has an equal share.
	maxRetryingConnectionCount = 16_000
	// maxEndpointConnectionCount keeps three instances within the even ephemeral ports of Linux. Beyond those, each
	// connect to one address searches the whole range, and the generator lags by seconds.
	maxEndpointConnectionCount = 4000
)

var (
	errConnectionLimit = errors.New("not sent: the generator has too many connections to the node")
	errThrottled       = errors.New("not sent: the client's throttle has refused the read")
)

// shouldRetry reports whether a player would repeat a request after err.
func shouldRetry(err error) bool {
	return isConnectionError(err) || getStatus(err) >= http.StatusInternalServerError
}

// drawRetryDelay returns the backoff before the retry that follows retryCount earlier ones, with a jitter of 50%.
func drawRetryDelay(retryCount int) time.Duration {
	return time.Duration((0.5 + rand.Float64()) * float64(firstPlayerRetryDelay<<retryCount))
}

// enableImmediateDials makes every request that finds no idle connection open its own.
func (c *client) enableImmediateDials() {
	for _, r := range c.regions {
		for _, e := range r.endpoints {
			e.maxBusyCount = max(1, maxRetryingConnectionCount/int64(len(c.regions)*len(r.endpoints)))
			e.maxBusyCount = min(e.maxBusyCount, maxEndpointConnectionCount)
		}
	}
}

// dialOwnConnection is acquireConnection for a pool with maxBusyCount that has no idle connection.
func (pool *connectionPool) dialOwnConnection(ctx context.Context, deadline time.Time) (net.Conn, error) {
	if pool.busyCount.Load() > pool.maxBusyCount {
		return nil, errConnectionLimit
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	pool.counts.dialCount.Add(1)
	return pool.dial(ctx, "tcp", pool.address)
}

// reserveRetry returns the delay of the retry that follows retryCount earlier ones and err. With a budget, a refusal
// is charged to that, and the second one waits for Retry-After, as in the Go client.
func (r *run) reserveRetry(retryCount int, err error) (delay time.Duration, isAllowed bool) {
	isThrottled := errors.Is(err, errThrottled)
	if !r.Workload.HasRetryBudget || !isThrottled && getStatus(err) != http.StatusServiceUnavailable {
		return drawRetryDelay(retryCount), true
	}
	delay, isAllowed = r.retries.ReserveRetry(time.Now())
	if isThrottled {
		delay = max(delay, drawRetryDelay(0))
	} else if retryCount > 0 {
		delay = max(delay, time.Second+rand.N(2*time.Second))
	}
	return delay, isAllowed
}

// tryStartView asks the region's throttle for a permit, as the Go client does before the first request of a view.
func (o *operation) tryStartView(isRetry bool) (isAdmitted bool) {
	o.permit, isAdmitted = o.region.viewThrottle.TryStartView(isRetry, o.client.getElapsed())
	return isAdmitted
}

// finishThrottledView tells the region's throttle the outcome of a read.
func (o *operation) finishThrottledView(err error) {
	now := o.client.getElapsed()
	o.permit.Cancel(now)
	if response, isStatus := errors.AsType[*statusError](err); isStatus && !o.isUpload && strings.Contains(response.body, httputil.OverloadDetailPrefix) {
		o.region.viewThrottle.RecordRefusal(now)
	}
}

// scheduleRetry sends request again after delay. The request stays in flight meanwhile.
func (r *run) scheduleRetry(request arrival, delay time.Duration) {
	r.retryCount.Add(1)
	time.AfterFunc(delay, func() {
		request.retryCount++
		r.prepareSender(request).sendRequest()
	})
}
