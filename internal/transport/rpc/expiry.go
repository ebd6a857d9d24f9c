package rpc

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// A caller learns who answers at an address only when it dials. A connection that was idle during a replacement therefore
// still leads to the former process. So a process that may have been replaced ends its inbound connections at their next
// request, and their callers dial again (journal/fencing.md).

const (
	// maxMonitorGap is a time between two runs of the monitor that only a pause of the process causes.
	maxMonitorGap = 2 * sweepInterval
	// minExpiryInterval separates the first two expiries of a series of refusals. Each later interval is as long as the series.
	minExpiryInterval = 10 * time.Second
	// maxRefusalGap is the time without ErrSuperseded that ends a series.
	maxRefusalGap = time.Minute
)

var errConnectionExpired = errors.New("the connection predates a possible replacement of this process")

// inboundExpiry decides which inbound connections are still valid. It is safe for concurrent use.
type inboundExpiry struct {
	// expiredBefore is the instant before which no valid connection was accepted.
	expiredBefore atomic.Int64
	monitoredAt   atomic.Int64

	mutex                                    sync.Mutex
	seriesStartedAt, refusedAt, nextExpiryAt instant
}

// ExpireInboundConnections has the effect of an ErrSuperseded. Repeat it while this process may be a former one.
func (transport *Transport) ExpireInboundConnections() {
	transport.expiry.recordSupersession(transport.readClock())
}

func (expiry *inboundExpiry) recordMonitorRun(now instant) {
	expiry.detectPause(now)
	expiry.monitoredAt.Store(int64(now))
}

func (expiry *inboundExpiry) detectPause(now instant) {
	if now-instant(expiry.monitoredAt.Load()) > maxMonitorGap {
		expiry.expiredBefore.Store(int64(now))
	}
}

// recordSupersession takes an ErrSuperseded. The expiry repeats, because a caller may dial with an outdated DNS entry. Its
// interval grows, because a peer with such an entry also refuses the replacement.
func (expiry *inboundExpiry) recordSupersession(now instant) {
	expiry.mutex.Lock()
	defer expiry.mutex.Unlock()
	if expiry.refusedAt == 0 || now-expiry.refusedAt > maxRefusalGap {
		expiry.seriesStartedAt, expiry.nextExpiryAt = now, now
	}
	expiry.refusedAt = now
	if now >= expiry.nextExpiryAt {
		expiry.expiredBefore.Store(int64(now))
		expiry.nextExpiryAt = now + max(now-expiry.seriesStartedAt, minExpiryInterval)
	}
}

// hasExpired detects a pause itself, because a request may be read before the monitor runs again.
func (expiry *inboundExpiry) hasExpired(acceptedAt, now instant) bool {
	expiry.detectPause(now)
	return acceptedAt < instant(expiry.expiredBefore.Load())
}
