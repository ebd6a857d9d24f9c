package loadgen

import (
	"net"
	"net/http"
	"time"
)

const (
	// hedgeDelay is both the age at which a request first checks its node, and the time that the node
	// then has to answer a health probe.
	hedgeDelay = 10 * time.Millisecond
	// recheckInterval separates a request's later checks. It exceeds a cold read's round trip, so a cold
	// read causes at most one probe.
	recheckInterval      = 100 * time.Millisecond
	ejectedProbeInterval = 250 * time.Millisecond
	maxProbeWaitCount    = 5
	probeTimeout         = time.Second
)

// hasStoppedResponding distinguishes a failed node from a slow request, such as a cold read: the node
// must have been silent on every connection and must leave a health probe unanswered for hedgeDelay.
// It ejects such a node.
func (c *client) hasStoppedResponding(e *endpoint) bool {
	checkTime := c.getElapsed()
	isSilent := func() bool { return time.Duration(e.responseTime.Load()) < checkTime-hedgeDelay/2 }
	if !isSilent() {
		return false
	}
	if e.isEjected.Load() {
		return true
	}
	if !c.admitProbe(e) {
		return false
	}
	for range maxProbeWaitCount {
		waitStart := c.getElapsed()
		select {
		case <-c.startProbe(e, 0):
		case <-time.After(hedgeDelay):
		}
		if !isSilent() {
			return false
		}
		// A late wake-up shows that the generator was stalled, so the answer may be waiting unread.
		if c.getElapsed()-waitStart < hedgeDelay*3/2 {
			e.isEjected.Store(true)
			return true
		}
	}
	return false
}

// admitProbe reports whether a probe of e is in flight or within the budget.
func (c *client) admitProbe(e *endpoint) bool {
	limit := probeLimit
	if e.unansweredCount.Load() <= 1 {
		limit = singleRequestProbeLimit
	}
	e.probeMutex.Lock()
	defer e.probeMutex.Unlock()
	return e.probeDone != nil || c.probeBudget.tryUse(limit)
}

// startProbe sends GET /healthz unless a probe is in flight or one ended within minInterval. The
// returned channel is closed when the probe in flight ends, and is nil if there is none.
func (c *client) startProbe(e *endpoint, minInterval time.Duration) <-chan struct{} {
	e.probeMutex.Lock()
	defer e.probeMutex.Unlock()
	if e.probeDone != nil || c.getElapsed()-e.probeEndTime < minInterval {
		return e.probeDone
	}
	e.probeDone = make(chan struct{})
	c.probeCount.Add(1)
	go func() {
		e.isEjected.Store(!c.isServing(e))
		e.probeMutex.Lock()
		defer e.probeMutex.Unlock()
		close(e.probeDone)
		e.probeDone, e.probeEndTime = nil, c.getElapsed()
	}()
	return e.probeDone
}

func (c *client) isServing(e *endpoint) bool {
	var status int
	err := c.withConnection(e, time.Now().Add(probeTimeout), func(connection net.Conn, _ *buffers) (bool, error) {
		response, err := e.requestHealth(connection)
		status = response.status
		return response.isReusable, err
	})
	if err != nil {
		return false
	}
	c.recordResponse(e)
	return status != http.StatusServiceUnavailable
}

func (e *endpoint) requestHealth(connection net.Conn) (smallResponse, error) {
	if _, err := connection.Write([]byte("GET /healthz HTTP/1.1\r\nHost: " + e.host + "\r\n\r\n")); err != nil {
		return smallResponse{}, err
	}
	return readSmallResponse(connection)
}
