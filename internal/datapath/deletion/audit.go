package deletion

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A confirmation compares the logs of running nodes, so it cannot reveal a deletion that all of them lack. Such a deletion
// was acknowledged by candidates that exceed the fault budget, and that have all stopped since. So each node monitors its
// predecessor in its region's ring. If that stops or restarts, the node audits the predecessor's groups. If the candidates
// of one that are silent or have restarted exceed the budget, it floods a gap marker, which is a gap for every node.
//
// A busy node counts as alive. So an overload causes no marker, and leaves the budget of calls to the audits of real losses.

const (
	// auditDelay is how long a loss must exceed the budget, so that nodes can reconnect after a cut or a pause.
	auditDelay = reconnectionDelay
	// verdictRoundCount rounds span auditDelay. They run even if the first one exhausts the call budget.
	verdictRoundCount = 3
	// ringBatchCount is how many nodes beyond a lost predecessor are called at once.
	ringBatchCount = 16
	// maxWitnessCount is how many nodes of other regions must also fail to reach the silent candidates.
	maxWitnessCount = 3
	// restartWindow is how long after a loss a restart counts as a part of it. An audit can run much later, after a
	// pause or a cut, and must not add up the steps of a rolling restart.
	restartWindow = deliveryDeadline
	// certainLossDelay is the silence of the predecessor after which its audit runs without tokens in the call budget.
	certainLossDelay = 10 * time.Second
)

// gapMarkerPrefix is format version 0 and the last group number, which no video has. A marker is otherwise logged,
// announced and pulled like a deletion, also by releases that do not know it.
var gapMarkerPrefix = []byte{0, 0xff, 0xff, 0xff, 0xff}

func newGapMarker() (marker videoid.ID) {
	keyOffset := copy(marker[:], gapMarkerPrefix)
	rand.Read(marker[keyOffset : keyOffset+videoid.KeyBytes])
	return marker
}

func isGapMarker(id videoid.ID) bool { return bytes.HasPrefix(id[:], gapMarkerPrefix) }

// groupAudit is the pending audit of a group of which a candidate has stopped.
type groupAudit struct {
	stoppedAfter   time.Time
	exceedingSince time.Time // Since when every audit has found the budget exceeded, or zero.
}

// includesRestart reports whether a candidate that started at startTime was down during the audited loss.
func (audit *groupAudit) includesRestart(startTime time.Time) bool {
	return slices.ContainsFunc([]time.Time{audit.stoppedAfter, audit.exceedingSince}, func(lostAt time.Time) bool {
		return startTime.After(lostAt) && startTime.Sub(lostAt) <= restartWindow
	})
}

// auditor is the state of runAudits.
type auditor struct {
	*Feed
	ringEpoch             clustermap.Epoch
	predecessors, senders []clustermap.NodeIndex
	monitored             clustermap.NodeIndex // The nearest predecessor that answered at answeredAt, or NoNode.
	answeredAt            time.Time
	audits                map[uint32]*groupAudit
	budget                callBudget
	remainingRoundCount   int // The rounds that may run without tokens in budget.
}

func (feed *Feed) runAudits(ctx context.Context) {
	state := auditor{Feed: feed, monitored: clustermap.NoNode, audits: map[uint32]*groupAudit{}}
	state.budget = newCallBudget()
	wait.RunOnTicks(ctx, pullInterval, func() {
		view, startedAt := feed.Network.GetView(), time.Now()
		if state.budget.hasTokens() {
			state.remainingRoundCount = verdictRoundCount
		}
		if view.Nodes[view.Self].State == clustermap.StateRemoved {
			return
		}
		if state.ringEpoch != view.Epoch {
			state.ringEpoch, state.predecessors, state.senders = view.Epoch, listPredecessors(view.Map, view.Self), listRemoteSenders(view.Map, view.Self)
		}
		if state.remainingRoundCount == 0 {
			if !state.hasCertainLoss(ctx, view) {
				state.resetAuditDelays()
				return
			}
			state.remainingRoundCount = verdictRoundCount
		}
		state.remainingRoundCount--
		state.monitorPredecessors(ctx, view)
		if len(state.audits) > 0 && state.auditGroups(ctx, view, startedAt) && ctx.Err() == nil {
			clear(state.audits)
			feed.Publish([]videoid.ID{newGapMarker()})
		}
	})
}

// hasCertainLoss reports whether the monitored node has restarted, or has been silent for longer than congestion explains.
func (state *auditor) hasCertainLoss(ctx context.Context, view peer.View) bool {
	if state.monitored == clustermap.NoNode {
		return false
	}
	if startedAt, hasAnswered := fetchStartTimes(ctx, view, []clustermap.NodeIndex{state.monitored})[state.monitored]; hasAnswered {
		return startedAt.After(state.answeredAt)
	}
	return !isBusy(view, state.monitored) && view.GetSilenceDuration(state.monitored) >= certainLossDelay
}

// monitorPredecessors schedules the audits for the monitored node if it is lost, and for each lost node that directly precedes it.
func (state *auditor) monitorPredecessors(ctx context.Context, view peer.View) {
	monitoredPosition, answeredAt := slices.Index(state.predecessors, state.monitored), state.answeredAt
	state.monitored = clustermap.NoNode
	var startTimes map[clustermap.NodeIndex]time.Time
	batchEnd, batchCount := 0, max(1, monitoredPosition+1)
	callCount := 0
	defer func() { state.budget.chargeCalls(callCount - 1) }()
	for position, node := range state.predecessors {
		if position == batchEnd {
			batchEnd, batchCount = min(position+batchCount, len(state.predecessors)), ringBatchCount
			callCount += countResponsiveNodes(view, state.predecessors[position:batchEnd])
			startTimes = fetchStartTimes(ctx, view, state.predecessors[position:batchEnd])
		}
		startedAt, hasAnswered := startTimes[node]
		if !hasAnswered && monitoredPosition >= 0 && position >= monitoredPosition && isBusy(view, node) {
			if state.monitored == clustermap.NoNode {
				state.monitored = node // Its next answer shows whether it has restarted since answeredAt.
			}
			return
		}
		if hasAnswered && state.monitored == clustermap.NoNode {
			state.monitored, state.answeredAt = node, time.Now()
		}
		if hasAnswered && (monitoredPosition < 0 || position >= monitoredPosition && !startedAt.After(answeredAt)) {
			return
		}
		if monitoredPosition >= 0 && position >= monitoredPosition {
			// answeredAt can be much older than the stop, if the node was busy.
			stoppedAfter := startedAt.Add(-restartWindow / 2)
			if !hasAnswered {
				stoppedAfter = time.Now().Add(-view.GetSilenceDuration(node))
			}
			state.scheduleAudits(view, node, slices.MaxFunc([]time.Time{answeredAt, stoppedAfter}, time.Time.Compare))
		}
	}
}

func (state *auditor) scheduleAudits(view peer.View, lostNode clustermap.NodeIndex, stoppedAfter time.Time) {
	for _, group := range view.GetNodeGroups(lostNode) {
		if state.audits[group] == nil && slices.Contains(view.GetHolders(group, view.GetCandidateSlots(group)), lostNode) {
			state.audits[group] = &groupAudit{stoppedAfter: stoppedAfter}
		}
	}
}

// resetAuditDelays follows a round without an audit, because a verdict needs consecutive ones.
func (state *auditor) resetAuditDelays() {
	for _, audit := range state.audits {
		audit.exceedingSince = time.Time{}
	}
}

// auditGroups ends the audits whose losses are within the fault budget, and reports whether another has exceeded it for
// auditDelay. In an isolated region the audits stay pending.
func (state *auditor) auditGroups(ctx context.Context, view peer.View, startedAt time.Time) (mayHaveLostDeletion bool) {
	nodes := slices.Clone(state.senders)
	for group := range state.audits {
		nodes = append(nodes, view.GetHolders(group, view.GetCandidateSlots(group))...)
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	if !reachesOtherRegion(view, nodes) {
		state.resetAuditDelays()
		return false
	}
	state.budget.chargeCalls(countResponsiveNodes(view, nodes))
	startTimes := fetchStartTimes(ctx, view, nodes)
	isWithinBudget := func(group uint32, audit *groupAudit) bool {
		var lostSlots clustermap.SlotSet
		for slot := range view.GetCandidateSlots(group).All() {
			if startTime, hasAnswered := startTimes[view.GetNode(group, slot)]; !hasAnswered || audit.includesRestart(startTime) {
				lostSlots = lostSlots.With(slot)
			}
		}
		return view.IsWithinFaultBudget(group, lostSlots)
	}
	if maps.DeleteFunc(state.audits, isWithinBudget); len(state.audits) == 0 {
		return false
	}
	reachedNodes, hasWitness := state.probeSilentNodes(ctx, view, nodes, startTimes)
	if !hasWitness {
		state.resetAuditDelays()
		return false
	}
	// A node that has just stopped still looks busy, so a busy one prevents the verdict without ending the audit.
	for _, node := range nodes {
		if _, hasAnswered := startTimes[node]; !hasAnswered && (isBusy(view, node) || slices.Contains(reachedNodes, node)) {
			startTimes[node] = time.Time{}
		}
	}
	for group, audit := range state.audits {
		audit.exceedingSince = cmp.Or(audit.exceedingSince, startedAt)
		if time.Since(audit.exceedingSince) >= auditDelay && !isWithinBudget(group, audit) {
			return true
		}
	}
	return false
}

// probeSilentNodes returns those of nodes without a start time that a witness in another region reaches. So one
// machine with a faulty network causes no gap.
func (state *auditor) probeSilentNodes(ctx context.Context, view peer.View, nodes []clustermap.NodeIndex, startTimes map[clustermap.NodeIndex]time.Time,
) (reachedNodes []clustermap.NodeIndex, hasWitness bool) {
	var silentNodes, witnesses []clustermap.NodeIndex
	for _, node := range nodes {
		if _, hasAnswered := startTimes[node]; !hasAnswered {
			silentNodes = append(silentNodes, node)
		} else if view.Nodes[node].Region != view.Region && len(witnesses) < maxWitnessCount {
			witnesses = append(witnesses, node)
		}
	}
	state.budget.chargeCalls(len(witnesses) * (1 + len(silentNodes)))
	requests := peer.BuildRequests(witnesses, &wire.DescribeLogRequest{ProbedNodes: silentNodes})
	for reply := range peer.Broadcast(ctx, view, wire.DescribeLog, requests, peer.Options{Timeout: deliveryDeadline}) {
		if reply.Err == nil {
			reachedNodes, hasWitness = append(reachedNodes, reply.Response.ReachedNodes...), true
		}
	}
	return reachedNodes, hasWitness
}
