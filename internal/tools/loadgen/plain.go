package loadgen

import (
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
)

// The plain client acts as a load balancer with health checks. It enters at a random node, and hedges only if that
// has stopped responding: the node must be silent on every connection, and leave a probe unanswered.

const (
	// plainCheckDelay is both the age at which a request first checks its node, and the time that the node
	// then has to answer a probe.
	plainCheckDelay = 10 * time.Millisecond
	// plainRecheckInterval separates a request's later checks. It exceeds a cold read's round trip, so a cold
	// read causes at most one probe.
	plainRecheckInterval = 100 * time.Millisecond
	maxPlainDrawCount    = 16
)

// When the generator's own link is congested every node looks silent, and unlimited hedges and probes would
// double the load (journal/scale.md).
var (
	plainHedgeLimit = latency.BudgetLimit{BurstCount: 500, RequestsPerUse: 20, RefillInterval: time.Second}
	plainProbeLimit = latency.BudgetLimit{BurstCount: 500, RequestsPerUse: 100, RefillInterval: time.Second}
)

type plainWatch struct {
	dueAt      time.Duration
	quietSince time.Duration // The node is responsive if it has sent bytes since then.
}

// selectPlainEndpoint follows the route's preference, and otherwise draws uniformly. It avoids ejected endpoints and
// excludedIndex. If every draw fails it returns the last, because a load balancer fails open.
func (route *route) selectPlainEndpoint(excludedIndex int, now time.Duration) (index int) {
	for drawCount := range len(route.Preferred) + maxPlainDrawCount {
		if index = rand.IntN(len(route.Sources)); drawCount < len(route.Preferred) {
			index = route.Preferred[drawCount]
		}
		source := route.Sources[index]
		if index != excludedIndex && !source.HasFailed(now) && source.GetSilence(now) < plainCheckDelay {
			break
		}
		source.ProbeIfSilent(now)
	}
	if index == excludedIndex {
		return (index + 1) % len(route.Sources)
	}
	return index
}

func (o *operation) startPlainWatch(now time.Duration) (delay time.Duration) {
	o.client.plainHedgeBudget.RecordRequest(plainHedgeLimit, now)
	o.client.plainProbeBudget.RecordRequest(plainProbeLimit, now)
	return o.plainWatch.scheduleCheck(plainCheckDelay, now)
}

func (watch *plainWatch) scheduleCheck(delay, now time.Duration) time.Duration {
	watch.dueAt, watch.quietSince = now+delay, now+delay-plainCheckDelay/2
	return delay
}

func (o *operation) checkPlainHedge(now time.Duration) (hedgeIndex int, delay time.Duration) {
	c, e, watch := o.client, o.route.endpoints[o.index], &o.plainWatch
	// A late check shows that the generator was stalled, so the probe's answer may be waiting unread.
	hasStopped := e.source.GetSilence(now) >= plainCheckDelay && now-watch.dueAt < plainCheckDelay/2
	switch {
	case e.source.HasRespondedWithin(now-watch.quietSince, now):
	case hasStopped:
		if c.plainHedgeBudget.TryUse(plainHedgeLimit, now) {
			return o.route.selectPlainEndpoint(o.index, now), 0
		}
	case e.isProbing.Load() || c.plainProbeBudget.TryUse(getPlainProbeLimit(e), now):
		c.startProbe(e)
		watch.dueAt = now + plainCheckDelay
		return latency.NoIndex, plainCheckDelay
	}
	return latency.NoIndex, watch.scheduleCheck(plainRecheckInterval, now)
}

// getPlainProbeLimit leaves half of the burst for nodes with several open requests. A single one is usually a cold read.
func getPlainProbeLimit(e *endpoint) latency.BudgetLimit {
	limit := plainProbeLimit
	if e.busyCount.Load() <= 1 {
		limit.BurstCount /= 2
	}
	return limit
}
