package fetch

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// overdueFactor is the multiple of its latency limit after which a request is overdue.
const overdueFactor = 5

// planEnvironment is what a plan needs to know of other nodes, and of this node's retry budget.
type planEnvironment interface {
	GetHealth(node clustermap.NodeIndex) health.State
	// GetSlowLatency is 0 unless the node is slow.
	GetSlowLatency(node clustermap.NodeIndex) time.Duration
	GetSilenceDuration(node clustermap.NodeIndex) time.Duration
	GetBulkSilenceDuration(node clustermap.NodeIndex) time.Duration
	GetDiskBacklog(node clustermap.NodeIndex) time.Duration
	TrySpendRetry() bool
}

type sourceState uint8

const (
	sourceUnasked sourceState = iota
	sourcePending
	sourceEnded
)

// source is a node that a plan may ask.
type source struct {
	// parts is what it should deliver: the fragments whose shards it has, or the only part of a replica.
	parts clustermap.SlotSet
	// limit, unless it is 0, replaces the latency limits of its region.
	limit time.Duration
	// suspectLimit is the time for which the request is counted on while its node is suspect and sends nothing at all.
	suspectLimit time.Duration
	// slowLatency is the key of rankSources.
	slowLatency time.Duration
	sentAt      time.Duration
	node        clustermap.NodeIndex
	region      uint8
	slot        uint8
	state       sourceState
	// joinsPrevious makes the plan ask this source whenever it asks the one before. If tryChargeHedge refuses it then,
	// it is asked later like any other source.
	joinsPrevious bool
	// isParent marks a parent in a fan-out tree. It only relieves the next source, so replacing it takes no token.
	isParent bool
	// isReplaceable applies the slowNodeLimit of its region, although it has a limit of its own.
	isReplaceable bool
	// isCharged says that asking it took a token of the retry budget.
	isCharged bool
	// isHedge says that its request had wire.ReadChunksRequest.IsHedge.
	isHedge bool
}

// regionLatency describes the requests of a plan to one region.
type regionLatency struct {
	// minimum is the round trip, plus the time for which a handler is known to wait.
	minimum time.Duration
	// limit is the latency above which a request is late.
	limit time.Duration
	// diskAllowance is the part of limit for the queues of the disks. overdueFactor does not apply to it.
	diskAllowance time.Duration
	// slowNodeLimit is the time for which a request to a slow node is still counted on.
	slowNodeLimit time.Duration
	// allowsSlowStart says that limit includes the further round trips of a connection in slow start. Even that delivers
	// its first bytes at once, so a node that is silent for much longer than the region's first reply took is late.
	allowsSlowStart bool

	silenceLimit           time.Duration // 0 unless it applies.
	hasReplied, hasFailure bool
}

// plan is the hedge rule. It collects requiredCount distinct parts from its sources, and asks as few as it can count on.
//
// It counts on a request unless its node does not answer pings, is slow, or has passed the latency limit. Whenever the
// parts that it has and counts on are too few, it asks the next source. Replacing a request that is only late takes a
// token of the retry budget and a source whose disks are not busy, or else waits until the request is overdue.
//
// If more than a fifth of the requests are slow or late, the cause is a full link or a busy cluster, to which hedges
// would add. The plan then counts on them until they are overdue, and afterwards replaces them only from this region, or
// from one in which no request is late or has failed.
type plan struct {
	sources       []source // In order of preference.
	requiredCount int
	// spareCount is the number of parts that the first requests ask for beyond requiredCount.
	spareCount int
	// maxLateCount is a number of late requests that is no sign of a busy cluster, even if it exceeds a fifth.
	maxLateCount int
	// maxSlowCount is a further such number, of requests to nodes that are known to be slow. Replacing those takes no
	// token, because all rebuilds of a batch would need one at once.
	maxSlowCount int
	// The time for which the first requests wait before they leave.
	localBatchDelay, remoteBatchDelay time.Duration

	localNode   clustermap.NodeIndex
	localRegion int
	latencies   [clustermap.RegionCount]regionLatency
	// failedHealth is the health from which a node is neither asked nor waited for.
	failedHealth health.State
	// hedgeAt is the time before which no source is asked while another is waited for.
	hedgeAt            time.Duration
	readsCapacityDisks bool
	// waitsInDiskQueues says that the requests overtake no backlog, so none to a busy disk is overdue.
	waitsInDiskQueues bool
	// usesBulkConnections says that the requests to other regions have rpc.ClassBulk.
	usesBulkConnections bool
	received            clustermap.SlotSet
}

// expectedParts is what the requests of a plan are expected to deliver, at one moment.
type expectedParts struct {
	onTime, late, overdue clustermap.SlotSet // onTime includes the received parts.
	lateCount             int                // Includes the overdue requests.
	slow                  clustermap.SlotSet // The late or overdue parts whose nodes are known to be slow.
	isImpaired            [clustermap.RegionCount]bool
	checkDelay            time.Duration // 0 if no request is worth waiting for.
}

// selectSources appends to indexes those of the sources to ask now. It must run again after checkDelay, and whenever
// receiveParts says so. checkDelay is 0 if no source is left.
func (plan *plan) selectSources(
	now time.Duration, environment planEnvironment, indexes []int,
) (_ []int, checkDelay time.Duration) {
	expected := expectedParts{onTime: plan.received}
	for index := range plan.sources {
		if plan.sources[index].state == sourcePending {
			plan.addExpectedParts(&expected, &plan.sources[index], now, environment)
		}
	}
	if now < plan.hedgeAt && expected.checkDelay > 0 {
		return indexes, expected.checkDelay
	}
	var isAvoided [clustermap.RegionCount]bool
	for region := range isAvoided {
		isAvoided[region] = region != plan.localRegion && (expected.isImpaired[region] || plan.latencies[region].hasFailure)
	}
	for _, isLastResort := range [...]bool{false, true} {
		isNeeded := false
		for index := range plan.sources {
			next := &plan.sources[index]
			if next.state != sourceUnasked || isAvoided[next.region] != isLastResort {
				continue
			}
			isNeeded = next.joinsPrevious && isNeeded || next.parts&^expected.onTime != 0 && plan.lacksParts(&expected, isLastResort)
			if isNeeded && environment.GetHealth(next.node) >= plan.failedHealth {
				next.state = sourceEnded
			} else if isNeeded && plan.tryChargeHedge(&expected, next, environment) {
				next.state = sourcePending
				next.sentAt = now + plan.remoteBatchDelay
				if int(next.region) == plan.localRegion {
					next.sentAt = now + plan.localBatchDelay
				}
				indexes = append(indexes, index)
				plan.addExpectedParts(&expected, next, now, environment)
			}
		}
	}
	plan.spareCount = 0
	plan.localBatchDelay = 0
	plan.remoteBatchDelay = 0
	return indexes, expected.checkDelay
}

func (plan *plan) getLimit(asked *source) time.Duration {
	if asked.limit > 0 {
		return asked.limit
	}
	return plan.latencies[asked.region].limit
}

// getConnectionSilence ignores the answers on a remote node's interactive connection if asked has used the other one.
func (plan *plan) getConnectionSilence(asked *source, environment planEnvironment) time.Duration {
	if plan.usesBulkConnections {
		return environment.GetBulkSilenceDuration(asked.node)
	}
	return environment.GetSilenceDuration(asked.node)
}

func (plan *plan) addExpectedParts(expected *expectedParts, asked *source, now time.Duration, environment planEnvironment) {
	latency := &plan.latencies[asked.region]
	elapsed := now - asked.sentAt
	limit := plan.getLimit(asked)
	if latency.silenceLimit > 0 && plan.getConnectionSilence(asked, environment) > elapsed-latency.minimum/2 {
		limit = min(limit, latency.silenceLimit)
	}
	isSlow := (asked.limit == 0 || asked.isReplaceable) && environment.GetSlowLatency(asked.node) > 0
	if isSlow {
		limit = min(limit, latency.slowNodeLimit)
	}
	peerHealth := environment.GetHealth(asked.node)
	var suspectTimeLeft time.Duration
	if peerHealth == health.Suspect && asked.suspectLimit > 0 {
		suspectTimeLeft = asked.suspectLimit - min(elapsed, environment.GetSilenceDuration(asked.node))
	}
	isHealthy := peerHealth == health.Responsive || suspectTimeLeft > 0
	isOnTime := isHealthy && max(elapsed, 0) < limit
	switch {
	case isOnTime:
		expected.onTime |= asked.parts
	case !isHealthy || asked.isParent:
	case elapsed < overdueFactor*(plan.getLimit(asked)-latency.diskAllowance)+latency.diskAllowance,
		plan.waitsInDiskQueues && environment.GetDiskBacklog(asked.node) > busyDiskBacklog:
		expected.late |= asked.parts
		expected.lateCount++
	default:
		expected.overdue |= asked.parts
		expected.lateCount++
	}
	if isSlow && isHealthy && !isOnTime {
		expected.slow |= asked.parts
	}
	expected.isImpaired[asked.region] = expected.isImpaired[asked.region] || !isOnTime
	if peerHealth >= plan.failedHealth {
		return
	}
	// The next check is when the request becomes late, or when its peer can have become suspect.
	pollInterval := min(max(elapsed, health.DetectionDelay)/4, health.UnresponsiveTimeout)
	delay := max(latency.minimum+health.DetectionDelay-elapsed, pollInterval)
	if elapsed < limit {
		delay = min(delay, limit-elapsed)
	}
	if suspectTimeLeft > 0 {
		delay = min(delay, suspectTimeLeft)
	}
	if expected.checkDelay == 0 || delay < expected.checkDelay {
		expected.checkDelay = delay
	}
}

func (plan *plan) lacksParts(expected *expectedParts, countsOverdue bool) bool {
	parts := expected.onTime
	if expected.lateCount-min(expected.slow.Count(), plan.maxSlowCount) > max(1, plan.requiredCount/5, plan.maxLateCount) {
		parts |= expected.late
		if countsOverdue {
			parts |= expected.overdue
		}
	}
	return parts.Count() < plan.requiredCount+plan.spareCount
}

// tryChargeHedge reports whether a source that the plan needs may be asked now.
func (plan *plan) tryChargeHedge(expected *expectedParts, next *source, environment planEnvironment) bool {
	late := expected.late
	if expected.slow.Count() <= plan.maxSlowCount {
		late &^= expected.slow
	}
	replacesLateRequest := expected.onTime.Count() < plan.requiredCount && (expected.onTime|late).Count() >= plan.requiredCount
	if !replacesLateRequest {
		return true
	}
	isDiskBusy := plan.readsCapacityDisks && environment.GetDiskBacklog(next.node) > busyDiskBacklog
	next.isCharged = !isDiskBusy && environment.TrySpendRetry()
	return next.isCharged
}

// receiveParts takes the parts that the source at index has delivered, which are none if it failed. It reports
// whether there is anything to decide, which is false for most of the replies of a rebuild.
func (plan *plan) receiveParts(now time.Duration, index int, parts clustermap.SlotSet) (needsDecision bool) {
	replied := &plan.sources[index]
	latency := &plan.latencies[replied.region]
	replied.state = sourceEnded
	plan.received |= parts
	// The reply of localNode waits for no link and no other process, so it is no sample of its region's latency.
	isFirstPeerReply := !latency.hasReplied && replied.node != plan.localNode
	if parts == 0 {
		latency.hasFailure = true
	} else if isFirstPeerReply && plan.requiredCount > 1 {
		// The requests to a region share its link, whose queue can grow far faster than the median follows.
		latency.hasReplied = true
		excessLimit := health.GetLatencyLimit(now - replied.sentAt - latency.minimum)
		latency.limit = max(latency.limit, latency.minimum+excessLimit)
		if latency.allowsSlowStart {
			latency.silenceLimit = latency.minimum + max(excessLimit, health.DetectionDelay)
		}
	}
	return replied.parts&^plan.received != 0 || plan.isComplete() || !plan.hasPendingRequest()
}

func (plan *plan) hasPendingRequest() bool {
	for index := len(plan.sources) - 1; index >= 0; index-- {
		if plan.sources[index].state == sourcePending {
			return true
		}
	}
	return false
}

func (plan *plan) isComplete() bool { return plan.received.Count() >= plan.requiredCount }

func (plan *plan) isLate(now time.Duration, asked *source) bool {
	return now-asked.sentAt >= plan.getLimit(asked)
}
