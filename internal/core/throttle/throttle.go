// Package throttle lets a client refuse its own new views while the cluster is overloaded. The Go client and the load
// generator share it. journal/client-throttling.md has the measurements.
//
// A node's refusal of a small read costs almost as much as a hit, so only a request that is never sent frees a core. The
// throttle limits the requests that have no response yet, which are those in the nodes' queues, so that most are answered
// within targetQueueTime. It enforces that limit only while nodes refuse reads.
//
// The package reads no clock. Each now is a monotonic, non-negative offset from one origin per Throttle.
package throttle

import (
	"sync"
	"time"
)

const (
	// MinLimit is the number of unanswered requests that a client may always have.
	MinLimit = 16
	// targetQueueTime is just below the latency limit of a hot read. With a shorter one, nodes measure too little queueing
	// to refuse cold views, and serve those in place of several hot reads each.
	targetQueueTime = 40 * time.Millisecond
	// The limit changes by these amounts per response, so it is stable when one response in six is late.
	timelyIncrease, lateDecrease = 0.1, 0.5

	// A request counts in the period of its start and in the next, so a hung node or a lost SYN does not use up the limit.
	countPeriod = 250 * time.Millisecond
	// The limit applies for enforcementTime after minRefusedShare of the views of a period were refused, and at least minRefusedCount.
	enforcementTime = time.Second
	minRefusedShare = 0.01
	minRefusedCount = 3
	// The throttle's own refusals count only for maxExtensionTime after a node's. A client whose responses are late for
	// another reason would otherwise remain limited.
	maxExtensionTime = 3 * time.Second
	// The lowest latency of this baselinePeriod and of the previous one is that of an empty queue.
	baselinePeriod = 10 * time.Second
)

// Throttle is the limit of one client in one region. The zero value is ready, and is safe for concurrent use.
type Throttle struct {
	mutex      sync.Mutex
	extraLimit float64 // Above MinLimit.
	baseline   minLatencyWindow

	periodIndex                              int64
	unansweredCount, previousUnansweredCount int // By the period of their start.
	viewCount, refusedCount                  int // Of this period, without retries.
	enforcementEndsAt, extensionEndsAt       time.Duration
}

// Permit is one admitted request. Only the first call of RecordResponse or Cancel has an effect. A nil or zero Permit ignores both.
type Permit struct {
	throttle   *Throttle
	startedAt  time.Duration
	isFinished bool // Guarded by throttle.mutex.
}

// TryStartView reports whether to send the first request of a view. The caller ends an admitted one with RecordResponse or Cancel.
// A retry is late already, so it gets only a quarter of the limit.
func (throttle *Throttle) TryStartView(isRetry bool, now time.Duration) (permit Permit, isAdmitted bool) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	now = throttle.advancePeriod(now)
	limit := MinLimit + throttle.extraLimit
	if isRetry {
		limit = max(limit/4, MinLimit)
	} else {
		throttle.viewCount++
	}
	if now >= throttle.enforcementEndsAt || throttle.getUnansweredCount() < limit {
		throttle.unansweredCount++
		return Permit{throttle: throttle, startedAt: now}, true
	}
	if !isRetry && now < throttle.extensionEndsAt {
		throttle.countRefusal(now)
	}
	return Permit{}, false
}

// RecordRefusal takes a read that a node has refused for an overload.
func (throttle *Throttle) RecordRefusal(now time.Duration) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	now = throttle.advancePeriod(now)
	throttle.extensionEndsAt = now + maxExtensionTime
	throttle.countRefusal(now)
}

// RecordResponse takes a response of any status. interimDelay is the delay that an interim response was asked to have, or 0.
func (permit *Permit) RecordResponse(interimDelay, now time.Duration) {
	permit.finishRequest(now, func(throttle *Throttle) {
		latency := max(now-permit.startedAt-interimDelay, 0)
		if now < throttle.enforcementEndsAt { // The queue is never empty, so a newer baseline would include it.
			throttle.baseline.extendPeriod(now)
		}
		switch {
		case latency > throttle.baseline.addSample(latency, now)+targetQueueTime:
			throttle.extraLimit = max(throttle.extraLimit-lateDecrease, 0)
		case 2*throttle.getUnansweredCount() >= MinLimit+throttle.extraLimit: // No latency was measured near an unused limit.
			throttle.extraLimit += timelyIncrease
		}
	})
}

// Cancel ends a request that has no response.
func (permit *Permit) Cancel(now time.Duration) { permit.finishRequest(now, func(*Throttle) {}) }

func (permit *Permit) finishRequest(now time.Duration, adaptLimit func(*Throttle)) {
	if permit == nil || permit.throttle == nil {
		return
	}
	throttle := permit.throttle
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if permit.isFinished {
		return
	}
	permit.isFinished = true
	throttle.advancePeriod(now)
	adaptLimit(throttle)
	switch throttle.periodIndex - int64(permit.startedAt/countPeriod) {
	case 0:
		throttle.unansweredCount--
	case 1:
		throttle.previousUnansweredCount--
	}
}

func (throttle *Throttle) getUnansweredCount() float64 {
	return float64(throttle.unansweredCount + throttle.previousUnansweredCount)
}

// advancePeriod returns a time within the current period, because callers read their clock before they get the mutex.
func (throttle *Throttle) advancePeriod(now time.Duration) time.Duration {
	if periodIndex := int64(now / countPeriod); periodIndex > throttle.periodIndex {
		throttle.previousUnansweredCount = 0
		if periodIndex == throttle.periodIndex+1 {
			throttle.previousUnansweredCount = throttle.unansweredCount
		}
		throttle.periodIndex = periodIndex
		throttle.unansweredCount, throttle.viewCount, throttle.refusedCount = 0, 0, 0
	}
	return max(now, time.Duration(throttle.periodIndex)*countPeriod)
}

func (throttle *Throttle) countRefusal(now time.Duration) {
	throttle.refusedCount++
	if float64(throttle.refusedCount) >= max(minRefusedCount, minRefusedShare*float64(throttle.viewCount)) {
		throttle.enforcementEndsAt = now + enforcementTime
	}
}

// minLatencyWindow tracks the lowest latency of the last one to two baselinePeriod.
type minLatencyWindow struct {
	current, previous, periodEndsAt time.Duration
}

func (window *minLatencyWindow) addSample(latency, now time.Duration) (minLatency time.Duration) {
	if now >= window.periodEndsAt {
		window.previous = window.current
		if window.periodEndsAt == 0 || now >= window.periodEndsAt+baselinePeriod {
			window.previous = latency
		}
		window.current, window.periodEndsAt = latency, now+baselinePeriod
	}
	window.current = min(window.current, latency)
	return min(window.current, window.previous)
}

// extendPeriod keeps the earlier samples, if there are any, for another baselinePeriod.
func (window *minLatencyWindow) extendPeriod(now time.Duration) {
	if now < window.periodEndsAt {
		window.periodEndsAt = now + baselinePeriod
	}
}
