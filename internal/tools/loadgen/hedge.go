package loadgen

import (
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
)

const (
	// stallsPerTimeout makes client.stallTimeout that of the Go client for real-size videos.
	stallsPerTimeout = 3
	checksPerStall   = 10
	// maxDrainedBytes is the largest body of a losing attempt that is still read and verified, which keeps its connection.
	maxDrainedBytes = 64 << 10
)

var errHedgeLost = errors.New("the other attempt was answered first")

// hedgeState is the part of an operation that decides its hedge.
type hedgeState struct {
	watch                   latency.Watch
	plainWatch              plainWatch
	redirectTarget          string // of the original request, which its hedge keeps
	sentAt                  time.Duration
	isProcessing            bool // The original request has had an interim response.
	hasHeader, isHedgeFirst bool // An attempt has begun a successful response, and whether the hedge was the first to.
	isHedged                bool
}

// startWatchLocked takes an attempt of the original request, and returns the time until its first check.
func (o *operation) startWatchLocked(route route, index int, now time.Duration) (delay time.Duration) {
	o.route, o.index, o.hedgeState = route, index, hedgeState{sentAt: now}
	switch {
	case o.client.isPlain:
		return o.startPlainWatch(now)
	case o.isUpload:
		return o.client.stallTimeout / checksPerStall
	}
	o.watch, delay = route.StartWatch(index, 0, now)
	return delay
}

// checkHedge runs on the watchdog.
func (o *operation) checkHedge() {
	o.mutex.Lock()
	now, hedgeIndex, delay := o.client.getElapsed(), latency.NoIndex, time.Duration(0)
	switch {
	case o.isDone:
	case o.client.isPlain:
		hedgeIndex, delay = o.checkPlainHedge(now)
	case o.isUpload || o.hasHeader:
		hedgeIndex, delay = o.checkStall(now)
	default:
		hedgeIndex, delay = o.watch.CheckHedge(o.isProcessing, now)
	}
	if hedgeIndex == latency.NoIndex {
		if !o.isDone {
			o.watchdog.Reset(delay)
		}
		o.mutex.Unlock()
		return
	}
	route := o.route
	hedge := attempt{
		endpoint: route.endpoints[hedgeIndex], isHedge: true, redirectTarget: o.redirectTarget, sentAt: now,
		isDuplicate: o.isTimed() && o.watch.IsDuplicate(now),
	}
	o.runningCount, o.isHedged, o.hasHeader = 2, true, false
	o.mutex.Unlock()
	o.client.hedgeCount.Add(1)
	o.sendWithFailover(route, hedge)
}

// checkStall takes an upload or a body, which the Go client does not hedge. It probes their endpoint while that is quiet,
// and repeats them after the stall timeout if it is silent.
func (o *operation) checkStall(now time.Duration) (hedgeIndex int, delay time.Duration) {
	e, timeout := o.route.endpoints[o.index], o.client.stallTimeout
	if now-o.sentAt >= timeout && e.source.GetSilence(now) >= timeout/2 {
		return o.route.Select(o.index, now), 0
	}
	if !e.source.HasRespondedWithin(timeout/checksPerStall, now) {
		o.client.startProbe(e)
	}
	return latency.NoIndex, timeout / checksPerStall
}

// recordInterim takes an interim response.
func (o *operation) recordInterim(a *attempt) {
	if now := o.client.getElapsed(); !a.isAnswered {
		a.endpoint.source.RecordInterim(now-a.sentAt-a.interimDelay, now)
		o.permit.RecordResponse(a.interimDelay, now)
	}
	a.isAnswered = true
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isProcessing = true
}

// recordHeader takes the header of a final response. It returns errHedgeLost if the attempt should not read its body.
func (o *operation) recordHeader(a *attempt, isSuccess bool) error {
	now := o.client.getElapsed()
	o.permit.RecordResponse(0, now)
	if a.isAnswered || !o.isTimed() {
		a.endpoint.source.RecordResponse(now)
	} else {
		a.endpoint.source.RecordLatency(now-a.sentAt, now)
	}
	if !isSuccess || o.client.isPlain {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.hasHeader {
		o.hasHeader, o.isHedgeFirst = true, a.isHedge
		if o.isHedged && !a.isHedge {
			o.client.lostHedgeCount.Add(1)
		}
		if o.isHedged {
			o.watch.RecordOutcome(a.isHedge, now)
		}
	}
	if o.isHedgeFirst != a.isHedge && o.lengthBytes > maxDrainedBytes && (o.runningCount > 1 || o.isDone) {
		return errHedgeLost
	}
	return nil
}
