// Package deletion models the rules by which a node that may have missed a deletion refuses a video.
//
// The model has one video, one gateway with a cache, and one holder in the gateway's region. The other candidates are a
// read quorum, which reports the tombstone once the delete is acknowledged. All other nodes are one log of deletions,
// which announces the video only once.
//
// Time passes only in the step "5 s elapse". It forces what the deadline assumes: a connected node that is not behind gets
// the flood and its history. Backlogs, fetches, lookups and tombstone rounds may take any time.
package deletion

// Guard names one rule. The empty Guard names none.
type Guard string

// The guards that Model.OmittedGuard can switch off.
const (
	GapMarksCache           Guard = "GapMarksCache"
	GapMarksFetch           Guard = "GapMarksFetch"
	GapMarksRecords         Guard = "GapMarksRecords"
	GapDiscardsEvidence     Guard = "GapDiscardsEvidence"
	GapVoidsLookup          Guard = "GapVoidsLookup"
	GapVoidsRound           Guard = "GapVoidsRound"
	MarkerIsGap             Guard = "MarkerIsGap"
	HistoryIsCopied         Guard = "HistoryIsCopied"
	StartNeedsRound         Guard = "StartNeedsRound"
	BehindMarksResponse     Guard = "BehindMarksResponse"
	LateGatewayNeedsLookup  Guard = "LateGatewayNeedsLookup"
	LookupExpires           Guard = "LookupExpires"
	DeletionRemovesEvidence Guard = "DeletionRemovesEvidence"
	ExceptionNeedsRecords   Guard = "ExceptionNeedsRecords"
	ExceptionClearsNoMark   Guard = "ExceptionClearsNoMark"
	IsolationAsksRegion     Guard = "IsolationAsksRegion"
)

// Model selects the rules and the faults.
type Model struct {
	OmittedGuard Guard
	// HasOnlyRestarts leaves out the delete and every other fault.
	HasOnlyRestarts bool
}

func (model Model) hasGuard(guard Guard) bool { return model.OmittedGuard != guard }

// copyState describes the video's bytes in the gateway's cache, or in a response that is on its way there.
type copyState uint8

const (
	noCopy copyState = iota
	staleCopy
	currentCopy
)

// quorumRead is the gateway's lookup, or the holder's tombstone round. Its answers are as old as possible: they are
// those of the instant of its sending.
type quorumRead struct {
	isRunning, findsTombstone, hasQuorum bool
	isVoid                               bool // A gap has followed its sending.
	isRecent                             bool // It was sent less than 4 s ago.
}

type node struct {
	hasDeletion bool
	// What the node's next pull or history copy brings.
	hasBacklog, hasShortLog, needsHistory bool
	isDisconnected, isBehind              bool
	read                                  quorumRead
}

const (
	gatewayIndex = iota
	holderIndex
)

// gatewayMemory is what the gateway loses in a restart or by the deletion.
type gatewayMemory struct {
	cache, response              copyState
	hasEvidence, hasRecentLookup bool
}

type state struct {
	nodes [2]node
	gatewayMemory
	isGatewayLate, isMarkerPending           bool
	hasStaleRecords, isUnready, isHolderDown bool
	isRequested, isAcknowledged, isLogged    bool
	isQuorumUnreachable                      bool
	// isDeadlineDue says that 5 s have passed since the acknowledgement, and since the end of the latest fault.
	isDeadlineDue bool
	// isSettled says that a deadline has passed at which the gateway was connected and the holder had the tombstone.
	isSettled bool
}

// clearUnusedFields merges the states that differ only in a holder which will never serve the video again.
func (current *state) clearUnusedFields() {
	if holder := &current.nodes[holderIndex]; holder.hasDeletion || current.isHolderDown {
		*holder = node{hasDeletion: holder.hasDeletion}
		current.hasStaleRecords = false
		current.isUnready = false
	}
}

// canHolderServe reports whether a request of the gateway gets the holder's replica.
func (current *state) canHolderServe() bool {
	gateway, holder := current.nodes[gatewayIndex], current.nodes[holderIndex]
	return !current.isHolderDown && !current.isUnready && !holder.hasDeletion && gateway.isDisconnected == holder.isDisconnected
}

// needsLookup is the negation of freshness.State.PermitsRead for the cached copy. An isolated gateway asks only the
// holder, which takes no time.
func (model Model) needsLookup(current *state) bool {
	isDeletedInRegion := current.nodes[holderIndex].hasDeletion && model.hasGuard(IsolationAsksRegion)
	if current.cache == noCopy || current.hasRecentLookup || current.nodes[gatewayIndex].isDisconnected && !isDeletedInRegion {
		return false
	}
	return current.cache == staleCopy && !current.hasEvidence || current.isGatewayLate && model.hasGuard(LateGatewayNeedsLookup)
}

// missesDeadline reports whether a connected gateway serves the deleted video, other than from the records of a holder
// while the unreachable candidates exceed the fault budget. No later fault may bring a settled video back.
func (model Model) missesDeadline(current *state) bool {
	isExempt := current.nodes[gatewayIndex].isDisconnected || current.isQuorumUnreachable && current.canHolderServe()
	return (current.isSettled || current.isDeadlineDue && !isExempt) && current.cache != noCopy && !model.needsLookup(current)
}

func (model Model) applyDeletion(next *state, index int) {
	next.nodes[index].hasDeletion = true
	next.nodes[index].hasBacklog = false
	next.nodes[index].read = quorumRead{}
	if index == gatewayIndex {
		next.gatewayMemory = gatewayMemory{hasEvidence: next.hasEvidence && !model.hasGuard(DeletionRemovesEvidence)}
	} else if next.isQuorumUnreachable {
		next.isDeadlineDue = false // The exemption ends, and a lookup that it has permitted lasts another 4 s.
	}
}

func (model Model) recordGap(next *state, index int) {
	read := &next.nodes[index].read
	if index == holderIndex {
		next.hasStaleRecords = model.hasGuard(GapMarksRecords)
		read.isVoid = read.isRunning && model.hasGuard(GapVoidsRound)
		return
	}
	read.isVoid = read.isRunning && model.hasGuard(GapVoidsLookup)
	if model.hasGuard(GapMarksCache) {
		next.cache = min(next.cache, staleCopy)
	}
	if model.hasGuard(GapMarksFetch) {
		next.response = min(next.response, staleCopy)
	}
	if model.hasGuard(GapDiscardsEvidence) {
		next.hasEvidence = false
		next.hasRecentLookup = false
	}
}

func (model Model) pullDeletions(next *state, index int) {
	puller := &next.nodes[index]
	if puller.hasShortLog {
		puller.hasShortLog = false
		puller.needsHistory = model.hasGuard(HistoryIsCopied)
		model.recordGap(next, index)
	}
	if index == gatewayIndex && next.isMarkerPending && model.hasGuard(MarkerIsGap) {
		next.isMarkerPending = false
		model.recordGap(next, index)
	}
	if puller.hasBacklog {
		model.applyDeletion(next, index)
	}
	puller.isBehind = puller.isBehind && puller.needsHistory
	next.isGatewayLate = next.isGatewayLate && next.nodes[gatewayIndex].isBehind
}

func (model Model) copyHistory(next *state, index int) {
	if next.nodes[index].needsHistory && next.isLogged {
		model.applyDeletion(next, index)
	}
	next.nodes[index].needsHistory = false
}

func (model Model) sendResponse(next *state) {
	next.response = currentCopy
	if next.hasStaleRecords || next.nodes[holderIndex].isBehind && model.hasGuard(BehindMarksResponse) {
		next.response = staleCopy
	}
}

func cacheResponse(next *state) {
	next.cache = next.response
	next.response = noCopy
	if next.hasEvidence {
		next.cache = currentCopy
	}
}

func startQuorumRead(next *state, index int) {
	hasQuorum := !next.isQuorumUnreachable
	next.nodes[index].read = quorumRead{
		isRunning: true, hasQuorum: hasQuorum, findsTombstone: hasQuorum && next.isAcknowledged, isRecent: index == gatewayIndex,
	}
}

func (model Model) endLookup(next *state) {
	lookup := next.nodes[gatewayIndex].read
	next.nodes[gatewayIndex].read = quorumRead{}
	if lookup.findsTombstone {
		model.applyDeletion(next, gatewayIndex)
		return
	}
	if lookup.isVoid || !lookup.hasQuorum && !next.canHolderServe() && model.hasGuard(ExceptionNeedsRecords) {
		return
	}
	next.hasRecentLookup = lookup.isRecent
	next.hasEvidence = lookup.hasQuorum || !model.hasGuard(ExceptionClearsNoMark)
	if next.hasEvidence && next.cache == staleCopy {
		next.cache = currentCopy
	}
}

func (model Model) endTombstoneRound(next *state) {
	round := next.nodes[holderIndex].read
	next.nodes[holderIndex].read = quorumRead{}
	if round.findsTombstone {
		model.applyDeletion(next, holderIndex)
		announceDeletion(next)
	}
	if !round.isVoid {
		next.hasStaleRecords = false
		next.isUnready = false
	}
}
