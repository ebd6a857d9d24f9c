// Package hiding models how reads follow the record of package register.
// journal/blocking.md has the design. A video is hidden while it is blocked, or deleted with a retention.
//
// The model has one video, one gateway with a cache, and one candidate in the gateway's region. The other candidates are
// a read quorum, and the other holders have only fragments. All other nodes are one log of announcements.
// The requests hide the video, make it visible, and hide it again. Each may fail, and then may or may not take effect.
//
// Time passes only in the step "5 s elapse". Package deletion checks how a node finds its gaps, and what it does until
// then. Here a connected node has found them, or has the announcements, after that step.
package hiding

// Guard names one rule. The empty Guard names none.
type Guard string

// The guards that Model.OmittedGuard can switch off.
const (
	HidingNeedsFinalizedUpgrade Guard = "HidingNeedsFinalizedUpgrade"
	AnnouncementIsNoDeletion    Guard = "AnnouncementIsNoDeletion"
	HolderAnswersNoDeletion     Guard = "HolderAnswersNoDeletion"
	LogKeyHasBallot             Guard = "LogKeyHasBallot"
	CandidateStoresAnnouncement Guard = "CandidateStoresAnnouncement"
	NewCandidateMergesLog       Guard = "NewCandidateMergesLog"
	RoundPullsRecords           Guard = "RoundPullsRecords"
	HistoryHasRecords           Guard = "HistoryHasRecords"
	HiddenResponseIsStale       Guard = "HiddenResponseIsStale"
	FragmentsAloneAreStale      Guard = "FragmentsAloneAreStale"
	GatewayKeepsHighestBallot   Guard = "GatewayKeepsHighestBallot"
	TableKeepsLoggedRecord      Guard = "TableKeepsLoggedRecord"
	HidingEvictsCache           Guard = "HidingEvictsCache"
	HidingCancelsFetch          Guard = "HidingCancelsFetch"
	HidingRemovesEvidence       Guard = "HidingRemovesEvidence"
	HidingVoidsLookup           Guard = "HidingVoidsLookup"
	EvidenceOutranksHiding      Guard = "EvidenceOutranksHiding"
	RefusalNeedsRecentLookup    Guard = "RefusalNeedsRecentLookup"
	IsolationReadsRegionRecords Guard = "IsolationReadsRegionRecords"
)

// Model selects the rules, the requests and the faults.
type Model struct {
	OmittedGuard Guard
	// RequestCount is at most 3.
	RequestCount int
	// HasDisconnections adds isolation and gaps to the restarts, replacements and overflowing logs.
	HasDisconnections bool
}

func (model Model) hasGuard(guard Guard) bool { return model.OmittedGuard != guard }

// ballot identifies the record that a request has written. It is 0 before the first one.
type ballot uint8

func (record ballot) isHidden() bool { return record%2 == 1 }

// copyState describes the video's bytes in the gateway's cache, or in a response that is on its way there.
type copyState uint8

const (
	noCopy copyState = iota
	staleCopy
	currentCopy
)

type lookup struct {
	isRunning bool
	isVoid    bool // It gives no evidence.
	isRecent  bool // It was sent less than 4 s ago.
	// answer is as old as possible: it is that of the instant of the sending.
	answer ballot
}

// gatewayMemory is what the gateway loses in a restart.
type gatewayMemory struct {
	cache, response copyState
	// knownRecord is the entry of a bounded table, which announcements and lookups fill.
	knownRecord                  ballot
	hasEvidence, hasRecentLookup bool
	lookup                       lookup
}

type node struct {
	isDisconnected bool
	hasBacklog     bool // Its next pull brings the announcement.
	hasGap         bool // Its next pull finds a gap.
}

const (
	gatewayIndex = iota
	candidateIndex
)

type state struct {
	gatewayMemory
	nodes [2]node
	// isGatewayUpgraded is false while the gateway runs release 0.6.0, which ignores records.
	isGatewayUpgraded bool

	candidateRecord            ballot
	hasStaleRecords, isUnready bool
	hasTombstone               bool

	startedBallot, acknowledgedBallot, loggedBallot ballot
	isRequestRunning                                bool
	// isDeadlineDue says that 5 s have passed since the last request was acknowledged, and since the latest fault.
	isDeadlineDue bool
	// isSettled says that a deadline has passed at which the gateway was connected and the candidate had the record.
	isSettled bool
}

func (current *state) clearUnusedFields() {
	if !current.knownRecord.isHidden() {
		current.hasRecentLookup = false
	}
}

func (current *state) isGatewayIsolated() bool { return current.nodes[gatewayIndex].isDisconnected }

func (current *state) canCandidateServe() bool {
	return !current.isUnready && current.isGatewayIsolated() == current.nodes[candidateIndex].isDisconnected
}

// servesVideo reports whether a read gets the cached copy. An isolated gateway asks its region about a stale copy, which
// takes no time. If no candidate of the region answers, it serves, as it does a deleted video.
func (model Model) servesVideo(current *state) bool {
	switch {
	case current.cache == noCopy || current.knownRecord.isHidden():
		return false
	case current.cache == currentCopy || current.hasEvidence:
		return true
	}
	isHiddenInRegion := current.canCandidateServe() && current.candidateRecord.isHidden() && current.candidateRecord > current.knownRecord
	return current.isGatewayIsolated() && (!isHiddenInRegion || !model.hasGuard(IsolationReadsRegionRecords))
}

// refusesVideo reports whether a read gets 451 or 410 without a lookup.
func (model Model) refusesVideo(current *state) bool {
	return current.knownRecord.isHidden() && (current.hasRecentLookup || !model.hasGuard(RefusalNeedsRecentLookup))
}

// learnRecord merges a record into the gateway's table.
func (model Model) learnRecord(next *state, record ballot) {
	if !next.isGatewayUpgraded || record <= next.knownRecord && model.hasGuard(GatewayKeepsHighestBallot) {
		return
	}
	next.knownRecord = record
	next.hasRecentLookup = false
	if !record.isHidden() {
		return
	}
	if model.hasGuard(HidingEvictsCache) {
		next.cache = noCopy
	}
	if model.hasGuard(HidingCancelsFetch) {
		next.response = noCopy
	}
	next.hasEvidence = next.hasEvidence && !model.hasGuard(HidingRemovesEvidence)
	next.lookup.isVoid = next.lookup.isVoid || next.lookup.isRunning && model.hasGuard(HidingVoidsLookup)
}

func (model Model) pullAnnouncements(next *state, index int) {
	puller := next.nodes[index]
	next.nodes[index] = node{}
	switch {
	case puller.hasGap && index == candidateIndex:
		next.hasStaleRecords = true
	case puller.hasGap:
		next.cache = min(next.cache, staleCopy)
		next.response = min(next.response, staleCopy)
		next.hasEvidence = false
		next.lookup.isVoid = next.lookup.isRunning
	}
	switch {
	case !puller.hasBacklog:
	case index == gatewayIndex:
		model.learnRecord(next, next.loggedBallot)
	case !model.hasGuard(AnnouncementIsNoDeletion):
		next.hasTombstone = true
	case model.hasGuard(CandidateStoresAnnouncement):
		next.candidateRecord = max(next.candidateRecord, next.loggedBallot)
	}
}

// sendCandidateResponse sends the bytes of a hidden video too, so repair, demotion and moves need no exception.
func (model Model) sendCandidateResponse(next *state) {
	next.response = currentCopy
	if next.hasStaleRecords || next.nodes[candidateIndex].hasGap || next.candidateRecord.isHidden() && model.hasGuard(HiddenResponseIsStale) {
		next.response = staleCopy
	}
}

// sendRebuiltResponse is a rebuild in which no candidate has supplied a shard.
func (model Model) sendRebuiltResponse(next *state) {
	next.response = currentCopy
	if model.hasGuard(FragmentsAloneAreStale) {
		next.response = staleCopy
	}
}

func receiveResponse(next *state) {
	next.cache = next.response
	next.response = noCopy
	if next.hasEvidence && next.cache == staleCopy {
		next.cache = currentCopy
	}
}

// sendLookup voids a lookup that misses a hidden record which the gateway knows. That record may not be durable yet.
func (model Model) sendLookup(next *state, answer ballot) {
	isOutranked := next.knownRecord.isHidden() && answer < next.knownRecord && model.hasGuard(EvidenceOutranksHiding)
	next.lookup = lookup{isRunning: true, isRecent: true, isVoid: isOutranked, answer: answer}
}

func (model Model) endLookup(next *state) {
	ended := next.lookup
	next.lookup = lookup{}
	model.learnRecord(next, ended.answer)
	next.hasRecentLookup = ended.isRecent
	if ended.isVoid || max(ended.answer, next.knownRecord).isHidden() {
		return
	}
	next.hasEvidence = true
	if next.cache == staleCopy {
		next.cache = currentCopy
	}
}
