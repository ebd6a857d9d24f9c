// Package chunkfetch has what both sides of a read use to get bytes from other nodes:
//
//	plan.go      the state machine that decides whom to ask, when to hedge and when to stop
//	exchange.go  runs a plan on the caller's goroutine, driven by replies and by timer.go
//	call.go      the exchange that asks for chunks; package rebuild has the one for shards
//	flight.go    coalesces concurrent fetches
package chunkfetch

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
)

const (
	// AllParts completes any plan. It stands for a reply that makes the others pointless, such as a tombstone.
	AllParts = ^clustermap.SlotSet(0)
	// overdueFactor is the multiple of its latency limit after which a request is overdue.
	overdueFactor = 5
)

// Peers is what a Plan needs to know of other nodes.
type Peers interface {
	GetHealth(node clustermap.NodeIndex) health.State
	IsSlow(node clustermap.NodeIndex) bool
	GetSilenceDuration(node clustermap.NodeIndex) time.Duration
}

type sourceState uint8

const (
	stateUnasked sourceState = iota
	statePending
	stateEnded
)

// Source is a node that a Plan may ask.
type Source struct {
	// Parts is what it should deliver: the fragments whose shards it has, or the only part of a replica.
	Parts  clustermap.SlotSet
	Node   clustermap.NodeIndex
	Region uint8
	Slot   uint8 // For the caller; the plan ignores it.
	// JoinsPrevious makes the plan ask this source whenever it asks the one before.
	JoinsPrevious bool

	state   sourceState
	isHedge bool // It was charged to the plan's HedgeBudget.
	sentAt  time.Duration
}

// Latency describes the requests of a Plan to one region.
type Latency struct {
	// Minimum is the round trip, plus the time for which a request is known to wait.
	Minimum time.Duration
	// Limit is the latency above which a request is late.
	Limit time.Duration
	// SlowNodeLimit is the time for which a request to a slow node is still counted on.
	SlowNodeLimit time.Duration
	// AllowsSlowStart says that Limit includes the further round trips of a connection in slow start. Even that delivers
	// its first bytes at once, so a node that is silent for much longer than the region's first reply took is late.
	AllowsSlowStart bool

	silenceLimit time.Duration // 0 unless it applies.
}

// Plan collects RequiredCount distinct parts from Sources, and asks as few of them as it can count on. It
// does no I/O and reads no clock: its inputs are Advance and Receive, whose times count from its start.
//
// It counts on a request unless its node does not answer pings, is slow, or has passed the latency limit.
// If more than a fifth of the requests are slow or late, the cause is a full link or a busy cluster, to
// which hedges would add. It then counts on them until they are overdue, and afterwards replaces them only
// from this region, or from one in which no request is late or has failed.
type Plan struct {
	Sources       []Source // In order of preference.
	RequiredCount int
	// SpareCount is the number of parts that the first requests ask for beyond RequiredCount.
	SpareCount  int
	LocalNode   clustermap.NodeIndex
	LocalRegion int
	Latencies   [clustermap.RegionCount]Latency
	// FailedHealth is the health from which a node is neither asked nor waited for.
	FailedHealth health.State
	// HedgeBudget, unless it is nil, pays for each hedge of a request that is late, but not yet overdue.
	HedgeBudget *health.HedgeBudget
	// RemoteRequestCount is the number of sources outside LocalRegion that Advance has asked.
	RemoteRequestCount int

	received               clustermap.SlotSet
	hasReplied, hasFailure [clustermap.RegionCount]bool
}

// forecast is what the requests of a Plan are expected to deliver, at one moment.
type forecast struct {
	onTime, late, overdue clustermap.SlotSet // onTime includes the received parts.
	lateCount             int                // Includes the overdue requests.
	isImpaired            [clustermap.RegionCount]bool
	checkDelay            time.Duration // 0 if no request is worth waiting for.
}

// Advance appends to asked the indexes of the sources to ask now. It must run again after checkDelay, and
// whenever Receive says so. checkDelay is 0 once the plan has ended, complete or not.
func (plan *Plan) Advance(now time.Duration, peers Peers, asked []int) (_ []int, checkDelay time.Duration) {
	if plan.IsComplete() {
		return asked, 0
	}
	expected := forecast{onTime: plan.received, isImpaired: plan.hasFailure}
	for index := range plan.Sources {
		if plan.Sources[index].state == statePending {
			plan.addToForecast(&expected, &plan.Sources[index], now, peers)
		}
	}
	isAvoided := expected.isImpaired
	isAvoided[plan.LocalRegion] = false
	for _, isLastResort := range [...]bool{false, true} {
		isNeeded := false
		for index := range plan.Sources {
			source := &plan.Sources[index]
			if source.state != stateUnasked || isAvoided[source.Region] != isLastResort {
				continue
			}
			if !source.JoinsPrevious {
				isNeeded = source.Parts&^expected.onTime != 0 && plan.lacksParts(&expected, isLastResort)
			}
			if isNeeded && peers.GetHealth(source.Node) >= plan.FailedHealth {
				source.state = stateEnded
			} else if isNeeded && plan.tryChargeHedge(&expected, source) {
				source.state, source.sentAt, asked = statePending, now, append(asked, index)
				plan.addToForecast(&expected, source, now, peers)
				if int(source.Region) != plan.LocalRegion {
					plan.RemoteRequestCount++
				}
			}
		}
	}
	plan.SpareCount = 0
	return asked, expected.checkDelay
}

func (plan *Plan) addToForecast(expected *forecast, source *Source, now time.Duration, peers Peers) {
	latency, elapsed, peerHealth := plan.Latencies[source.Region], now-source.sentAt, peers.GetHealth(source.Node)
	limit := latency.Limit
	if latency.silenceLimit > 0 && peers.GetSilenceDuration(source.Node) > elapsed-latency.Minimum/2 {
		limit = min(limit, latency.silenceLimit)
	}
	if peers.IsSlow(source.Node) {
		limit = min(limit, latency.SlowNodeLimit)
	}
	isOnTime := peerHealth == health.Responsive && elapsed < limit
	switch {
	case isOnTime:
		expected.onTime |= source.Parts
	case peerHealth != health.Responsive:
	case elapsed < overdueFactor*latency.Limit:
		expected.late, expected.lateCount = expected.late|source.Parts, expected.lateCount+1
	default:
		expected.overdue, expected.lateCount = expected.overdue|source.Parts, expected.lateCount+1
	}
	expected.isImpaired[source.Region] = expected.isImpaired[source.Region] || !isOnTime
	if peerHealth >= plan.FailedHealth {
		return
	}
	// The next check is when the request becomes late, or when its peer can have become suspect.
	pollInterval := min(max(elapsed/4, health.DetectionDelay), health.UnresponsiveTimeout)
	delay := max(latency.Minimum+health.DetectionDelay-elapsed, pollInterval)
	if elapsed < limit {
		delay = min(delay, limit-elapsed)
	}
	if expected.checkDelay == 0 || delay < expected.checkDelay {
		expected.checkDelay = delay
	}
}

func (plan *Plan) lacksParts(expected *forecast, countsOverdue bool) bool {
	parts := expected.onTime
	if expected.lateCount > max(1, plan.RequiredCount/5) {
		if parts |= expected.late; countsOverdue {
			parts |= expected.overdue
		}
	}
	return parts.Count() < plan.RequiredCount+plan.SpareCount
}

// tryChargeHedge reports whether a source that the plan needs may be asked now.
func (plan *Plan) tryChargeHedge(expected *forecast, source *Source) bool {
	if plan.HedgeBudget == nil || (expected.onTime|expected.late).Count() < plan.RequiredCount {
		return true
	}
	source.isHedge = plan.HedgeBudget.TrySpend()
	return source.isHedge
}

// Receive takes the parts that the source at index has delivered, which are none if it failed. It reports
// whether Advance has anything to decide, so that the many replies of a rebuild wake its goroutine once.
func (plan *Plan) Receive(now time.Duration, index int, parts clustermap.SlotSet) (needsAdvance bool) {
	source, wasComplete := &plan.Sources[index], plan.IsComplete()
	source.state, plan.received = stateEnded, plan.received|parts
	if source.isHedge && parts != 0 && !wasComplete {
		plan.HedgeBudget.RefundHedge()
	}
	// The reply of LocalNode waits for no link and no other process, so it is no sample of its region's latency.
	isFirstPeerReply := !plan.hasReplied[source.Region] && source.Node != plan.LocalNode
	if parts == 0 {
		plan.hasFailure[source.Region] = true
	} else if latency := &plan.Latencies[source.Region]; isFirstPeerReply && plan.RequiredCount > 1 {
		// The requests to a region share its link, whose queue can grow far faster than the median follows.
		plan.hasReplied[source.Region] = true
		excessLimit := health.GetLatencyLimit(now - source.sentAt - latency.Minimum)
		if latency.Limit = max(latency.Limit, latency.Minimum+excessLimit); latency.AllowsSlowStart {
			latency.silenceLimit = latency.Minimum + max(excessLimit, health.DetectionDelay)
		}
	}
	return source.Parts&^plan.received != 0 || plan.IsComplete() || !plan.hasPendingRequest()
}

func (plan *Plan) hasPendingRequest() bool {
	for index := len(plan.Sources) - 1; index >= 0; index-- {
		if plan.Sources[index].state == statePending {
			return true
		}
	}
	return false
}

// IsComplete reports whether enough parts have arrived.
func (plan *Plan) IsComplete() bool { return plan.received.Count() >= plan.RequiredCount }

func (plan *Plan) isLate(now time.Duration, index int) bool {
	return now-plan.Sources[index].sentAt >= plan.Latencies[plan.Sources[index].Region].Limit
}
