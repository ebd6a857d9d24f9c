package deletion

import "slices"

// step is one transition. It is possible in the states for which isEnabled holds.
type step struct {
	name      string
	isEnabled func(current *state) bool
	apply     func(next *state)
}

func isAlwaysEnabled(*state) bool { return true }

func (model Model) listSteps() []step {
	steps := slices.Concat(model.listReadSteps(), model.listNodeSteps("gateway", gatewayIndex), model.listNodeSteps("holder", holderIndex))
	steps = append(steps, step{"5 s elapse", isAlwaysEnabled, model.elapseDeadline})
	if model.HasOnlyRestarts {
		return steps
	}
	return append(steps, listFaultSteps()...)
}

func (model Model) listReadSteps() []step {
	return []step{
		{
			"holder responds",
			func(current *state) bool {
				return current.cache == noCopy && current.canHolderServe() && !current.nodes[gatewayIndex].hasDeletion
			},
			model.sendResponse,
		},
		{"gateway caches the response", func(current *state) bool { return current.response != noCopy }, cacheResponse},
		{"gateway evicts the video", isAlwaysEnabled, func(next *state) { next.cache = noCopy }},
		{"gateway forgets its evidence", isAlwaysEnabled, func(next *state) { next.hasEvidence = false }},
		{
			"gateway sends a lookup",
			func(current *state) bool {
				gateway := current.nodes[gatewayIndex]
				return model.needsLookup(current) && !gateway.read.isRunning && !gateway.isDisconnected
			},
			func(next *state) { startQuorumRead(next, gatewayIndex) },
		},
		{"gateway ends its lookup", func(current *state) bool { return current.nodes[gatewayIndex].read.isRunning }, model.endLookup},
		{
			"holder begins a round",
			func(current *state) bool {
				holder := current.nodes[holderIndex]
				return !holder.read.isRunning && !holder.hasDeletion && !holder.isDisconnected && !current.isQuorumUnreachable
			},
			func(next *state) { startQuorumRead(next, holderIndex) },
		},
		{"holder ends its round", func(current *state) bool { return current.nodes[holderIndex].read.isRunning }, model.endTombstoneRound},
	}
}

func (model Model) listNodeSteps(name string, index int) []step {
	isConnected := func(current *state) bool { return !current.nodes[index].isDisconnected }
	steps := []step{
		{name + " pulls", isConnected, func(next *state) { model.pullDeletions(next, index) }},
		{name + " copies a history", isConnected, func(next *state) { model.copyHistory(next, index) }},
		{name + " restarts", isAlwaysEnabled, func(next *state) { model.restartNode(next, index) }},
	}
	if model.HasOnlyRestarts {
		return steps
	}
	return append(steps, step{name + " disconnects or reconnects", isAlwaysEnabled, func(next *state) {
		next.nodes[index].isDisconnected = !next.nodes[index].isDisconnected
		next.nodes[index].isBehind = true
		next.isDeadlineDue = false
	}})
}

func listFaultSteps() []step {
	isUnrequested := func(current *state) bool { return !current.isRequested }
	return []step{
		{"a refused delete is announced", isUnrequested, announceDeletion},
		{"a delete is acknowledged", func(current *state) bool { return !current.isAcknowledged }, func(next *state) {
			next.isAcknowledged = true
			announceDeletion(next)
		}},
		{"a delete is acknowledged, and every candidate loses power", isUnrequested, func(next *state) {
			next.isRequested = true
			next.isAcknowledged = true
			next.isHolderDown = true
			next.isQuorumUnreachable = true
			next.isMarkerPending = true
		}},
		{"the quorum disconnects or reconnects", func(current *state) bool { return !current.isHolderDown }, func(next *state) {
			next.isQuorumUnreachable = !next.isQuorumUnreachable
			next.isDeadlineDue = false
		}},
		{"the logs overflow", canLogsOverflow, overflowLogs},
	}
}

func announceDeletion(next *state) {
	next.isRequested = true
	if next.isLogged {
		return
	}
	next.isLogged = true
	for index := range next.nodes {
		next.nodes[index].hasBacklog = !next.nodes[index].hasDeletion
	}
}

// canLogsOverflow assumes that a node which is not behind pulls, and gets its history, before 32,768 further deletions.
func canLogsOverflow(current *state) bool {
	return !slices.ContainsFunc(current.nodes[:], func(member node) bool {
		return !member.isBehind && (member.hasBacklog || member.needsHistory)
	})
}

// overflowLogs makes every log forget the deletion. The holder keeps its tombstone.
func overflowLogs(next *state) {
	next.isLogged = false
	next.nodes[gatewayIndex].hasDeletion = false
	for index := range next.nodes {
		next.nodes[index].hasBacklog = false
		next.nodes[index].hasShortLog = next.nodes[index].isBehind
	}
}

func (model Model) restartNode(next *state, index int) {
	previous := next.nodes[index]
	next.nodes[index] = node{
		needsHistory: model.hasGuard(HistoryIsCopied), isDisconnected: previous.isDisconnected, isBehind: previous.isDisconnected,
	}
	next.isDeadlineDue = false
	if index == gatewayIndex {
		next.gatewayMemory = gatewayMemory{}
		next.isGatewayLate = false
		return
	}
	next.nodes[index].hasDeletion = previous.hasDeletion
	next.hasStaleRecords = false
	next.isUnready = model.hasGuard(StartNeedsRound)
}

func (model Model) elapseDeadline(next *state) {
	for index, member := range next.nodes {
		switch {
		case member.isDisconnected:
		case member.isBehind:
			next.isGatewayLate = next.isGatewayLate || index == gatewayIndex
		default:
			model.copyHistory(next, index)
			model.pullDeletions(next, index)
		}
	}
	if model.hasGuard(LookupExpires) {
		next.hasRecentLookup = false
		next.nodes[gatewayIndex].read.isRecent = false
	}
	next.isDeadlineDue = next.isAcknowledged
	if next.isDeadlineDue && !next.nodes[gatewayIndex].isDisconnected && next.nodes[holderIndex].hasDeletion {
		next.isSettled = true
	}
}
