package hiding

import (
	"slices"

	"github.com/coralreel/coralreel/spec/statespace"
)

type step = statespace.Step[state]

var newStep = statespace.NewStep[state]

func (model Model) buildSpace() statespace.Space[state] {
	return statespace.Space[state]{
		Normalize: (*state).clearUnusedFields,
		Steps: slices.Concat(model.listRequestSteps(), model.listGatewaySteps(), model.listCandidateSteps(),
			model.listNodeSteps("gateway", gatewayIndex), model.listNodeSteps("candidate", candidateIndex)),
	}
}

func (model Model) listRequestSteps() []step {
	isRunning := func(current *state) bool { return current.isRequestRunning }
	return []step{
		newStep("a request starts",
			func(current *state) bool {
				return !current.isRequestRunning && int(current.startedBallot) < model.RequestCount &&
					(current.isGatewayUpgraded || !model.hasGuard(HidingNeedsFinalizedUpgrade))
			},
			func(next *state) {
				next.startedBallot++
				next.isRequestRunning = true
				next.isDeadlineDue = false
				next.isSettled = false
			}),
		newStep("its record is announced", nil, model.announceRecord),
		newStep("it fails", isRunning, func(next *state) { next.isRequestRunning = false }),
		newStep("it is acknowledged", isRunning, func(next *state) {
			model.announceRecord(next)
			next.acknowledgedBallot = next.startedBallot
			next.isRequestRunning = false
		}),
		newStep("the logs overflow", canLogsOverflow, overflowLogs),
		newStep("5 s elapse", nil, model.elapseDeadline),
	}
}

// announceRecord announces only hidden records. A gateway finds the end of the hiding by a lookup.
func (model Model) announceRecord(next *state) {
	if !next.startedBallot.isHidden() || next.loggedBallot == next.startedBallot || next.loggedBallot != 0 && !model.hasGuard(LogKeyHasBallot) {
		return
	}
	next.loggedBallot = next.startedBallot
	for index := range next.nodes {
		next.nodes[index].hasBacklog = true
	}
}

// canLogsOverflow assumes that a request ends, and that a connected node pulls, before 32,768 further announcements.
func canLogsOverflow(current *state) bool {
	return !current.isRequestRunning && !slices.ContainsFunc(current.nodes[:], func(member node) bool {
		return member.hasBacklog && !member.isDisconnected
	})
}

// overflowLogs also removes the entry of the gateway's table.
func overflowLogs(next *state) {
	next.loggedBallot = 0
	next.knownRecord = 0
	for index, member := range next.nodes {
		next.nodes[index] = node{isDisconnected: member.isDisconnected, hasGap: member.hasGap || member.isDisconnected}
	}
}

func (model Model) elapseDeadline(next *state) {
	for index, member := range next.nodes {
		if !member.isDisconnected {
			model.pullAnnouncements(next, index)
		}
	}
	next.hasRecentLookup = false
	next.lookup.isRecent = false
	next.isDeadlineDue = next.acknowledgedBallot == next.startedBallot
	next.isSettled = next.isSettled || next.isDeadlineDue && !next.isGatewayIsolated() && next.candidateRecord == next.startedBallot
}

func (model Model) listGatewaySteps() []step {
	canFetch := func(current *state) bool { return current.cache == noCopy && !current.knownRecord.isHidden() }
	canLookUp := func(current *state) bool { return !current.lookup.isRunning && !current.isGatewayIsolated() }
	return []step{
		newStep("candidate responds", func(current *state) bool { return canFetch(current) && current.canCandidateServe() }, model.sendCandidateResponse),
		newStep("only other holders respond",
			func(current *state) bool { return canFetch(current) && !current.isGatewayIsolated() }, model.sendRebuiltResponse),
		newStep("gateway receives the response", func(current *state) bool { return current.response != noCopy }, receiveResponse),
		newStep("gateway evicts the video", nil, func(next *state) { next.cache = noCopy }),
		newStep("gateway evicts the record",
			func(current *state) bool {
				return current.loggedBallot == 0 || !model.hasGuard(TableKeepsLoggedRecord)
			},
			func(next *state) { next.knownRecord = 0 }),
		newStep("gateway forgets its evidence", nil, func(next *state) { next.hasEvidence = false }),
		newStep("gateway sends a lookup", canLookUp, func(next *state) { model.sendLookup(next, next.acknowledgedBallot) }),
		newStep("gateway sends a lookup that finds the latest request", canLookUp, func(next *state) { model.sendLookup(next, next.startedBallot) }),
		newStep("gateway ends its lookup", func(current *state) bool { return current.lookup.isRunning }, model.endLookup),
		newStep("gateway restarts with this release", nil, func(next *state) {
			next.gatewayMemory = gatewayMemory{}
			next.isGatewayUpgraded = true
			next.nodes[gatewayIndex].hasBacklog = next.loggedBallot != 0 && model.hasGuard(HistoryHasRecords)
			next.nodes[gatewayIndex].hasGap = false
			next.isDeadlineDue = false
		}),
	}
}

func (model Model) listCandidateSteps() []step {
	isConnected := func(current *state) bool { return !current.nodes[candidateIndex].isDisconnected }
	return []step{
		newStep("candidate accepts the record", isConnected, func(next *state) { next.candidateRecord = next.startedBallot }),
		newStep("candidate completes a round", isConnected, func(next *state) {
			if model.hasGuard(RoundPullsRecords) {
				next.candidateRecord = max(next.candidateRecord, next.acknowledgedBallot)
			}
			next.hasStaleRecords = false
			next.isUnready = false
		}),
		newStep("candidate restarts", nil, func(next *state) {
			next.isUnready = true
			next.isDeadlineDue = false
		}),
		newStep("candidate is replaced", nil, func(next *state) {
			next.candidateRecord = 0
			next.nodes[candidateIndex].hasBacklog = next.nodes[candidateIndex].hasBacklog ||
				next.loggedBallot != 0 && model.hasGuard(NewCandidateMergesLog)
			next.isUnready = true
			next.isDeadlineDue = false
			next.isSettled = false
		}),
		// Repair stores a tombstone when its source answers that the video is deleted.
		newStep("repair reads from the candidate", isConnected, func(next *state) {
			next.hasTombstone = next.hasTombstone || next.candidateRecord.isHidden() && !model.hasGuard(HolderAnswersNoDeletion)
		}),
	}
}

func (model Model) listNodeSteps(name string, index int) []step {
	return []step{
		newStep(name+" pulls", func(current *state) bool { return !current.nodes[index].isDisconnected },
			func(next *state) { model.pullAnnouncements(next, index) }),
		newStep(name+" disconnects or reconnects", func(*state) bool { return model.HasDisconnections }, func(next *state) {
			next.nodes[index].isDisconnected = !next.nodes[index].isDisconnected
			next.isDeadlineDue = false
		}),
	}
}
