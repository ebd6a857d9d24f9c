// Package register models the record that blocks a video, or deletes it until a time. journal/blocking.md has the design.
//
// The record is a register on the video's candidates. Every request changes it in two phases, as in CASPaxos. A prepare
// stores a promise on a durable set, and returns the value with the highest ballot. An accept stores the changed value.
//
// Clocks may have any offset. So a request takes any ballot, and the first deletion may be due at any time.
// The fault budget is scaled down to one machine: 2 candidates are a durable set, and all but one are a read quorum.
package register

import "math/bits"

// Guard names one rule. The empty Guard names none.
type Guard string

// The guards that Model.OmittedGuard can switch off.
const (
	PrepareStoresPromise       Guard = "PrepareStoresPromise"
	PrepareNeedsHigherBallot   Guard = "PrepareNeedsHigherBallot"
	PrepareNeedsDurableSet     Guard = "PrepareNeedsDurableSet"
	AcceptChecksPromise        Guard = "AcceptChecksPromise"
	AcceptNeedsDurableSet      Guard = "AcceptNeedsDurableSet"
	UnchangedValueIsWritten    Guard = "UnchangedValueIsWritten"
	ChangeKeepsOtherField      Guard = "ChangeKeepsOtherField"
	FailedRequestStops         Guard = "FailedRequestStops"
	ExpiredValueIsFinal        Guard = "ExpiredValueIsFinal"
	ExpiryRechecksDeadline     Guard = "ExpiryRechecksDeadline"
	ExpiryIgnoresBlock         Guard = "ExpiryIgnoresBlock"
	TombstoneFollowsAccept     Guard = "TombstoneFollowsAccept"
	TombstoneNeedsOwnVotes     Guard = "TombstoneNeedsOwnVotes"
	TombstoneRefusesVotes      Guard = "TombstoneRefusesVotes"
	PurgeCountsOnlySynced      Guard = "PurgeCountsOnlySynced"
	RecordIsNeverEvicted       Guard = "RecordIsNeverEvicted"
	UnsyncedDoesNotVote        Guard = "UnsyncedDoesNotVote"
	PullCopiesPromise          Guard = "PullCopiesPromise"
	VoteChecksGroupVersion     Guard = "VoteChecksGroupVersion"
	PullAfterLossAwaitsTimeout Guard = "PullAfterLossAwaitsTimeout"
	TimeoutFollowsLastVote     Guard = "TimeoutFollowsLastVote"

	DeleteHasPrecondition        Guard = "DeleteHasPrecondition"
	RestoreHasPrecondition       Guard = "RestoreHasPrecondition"
	PreconditionIsAcceptedBallot Guard = "PreconditionIsAcceptedBallot"
	PreconditionIsPerField       Guard = "PreconditionIsPerField"
	UnchangedFieldGetsBallot     Guard = "UnchangedFieldGetsBallot"
	SupersededFieldGetsBallot    Guard = "SupersededFieldGetsBallot"

	RoundWithoutQuorumSuspends Guard = "RoundWithoutQuorumSuspends"
	PullCopiesSuspension       Guard = "PullCopiesSuspension"
	PrepareReturnsSuspension   Guard = "PrepareReturnsSuspension"
)

// Operation is the kind of a request.
type Operation string

// The operations. Expire is the end of retention, which a candidate starts.
const (
	Block   Operation = "block"
	Unblock Operation = "unblock"
	Delete  Operation = "delete"
	Restore Operation = "restore"
	Expire  Operation = "expire"
	Purge   Operation = "purge"
)

// Fault is what may happen to candidate 0, once and at any time.
type Fault uint8

const (
	// NoFault still permits any delay, failure and order of the requests.
	NoFault Fault = iota
	// Replacement is a slot move or a replaced machine. It raises the group's version. The previous holder may be lost,
	// or may continue to vote under the old version.
	Replacement
	// RecordLoss is a corrupt record or a failed volume. The group's version stays.
	RecordLoss
	// LossBeyondBudget also destroys candidate 1, and so possibly every holder of a restore. The run covers one retention
	// from the loss, and an expiry starts only within that time.
	LossBeyondBudget
)

const (
	maxCandidateCount = 3
	maxRequestCount   = 3
	durableCount      = 2
	// previousIndex is that of the previous holder of candidate 0's slot.
	previousIndex = maxCandidateCount
)

// Model selects the rules, the requests and the fault. The video starts as deleted, and its retention may end at any time.
type Model struct {
	OmittedGuard Guard
	// CandidateCount is 3, or 2 for a group in which a read quorum is smaller than a durable set.
	CandidateCount int
	// Operations run once each, in any order and overlap. A retry is another element.
	Operations []Operation
	Fault      Fault
	// HasPreconditions makes each client send a ballot that it has read. A request then continues after its client has
	// given up, as it does on a paused node.
	HasPreconditions bool
	// IsReduced ends an expiry when it may write the tombstone. With three requests it also makes the ballots distinct,
	// and renumbers the candidates after each step, so their numbers in a trace have no meaning.
	IsReduced bool
}

func (model Model) hasGuard(guard Guard) bool { return model.OmittedGuard != guard }

func (model Model) getReadQuorumCount() int { return model.CandidateCount - 1 }

type deletionState uint8

const (
	due      deletionState = iota // The first deletion.
	retained                      // A later deletion, whose retention has ended by no clock.
	undeleted
	expired
)

type value struct {
	isBlocked bool
	deletion  deletionState
	// fieldBallots has the ballot of the last request on each field, if the model has preconditions.
	fieldBallots [2]uint8
}

func (current value) getFlags(field int) flagSet {
	if field == blockedField {
		return newFlagSet(current.isBlocked)
	}
	return newFlagSet(current.deletion != undeleted)
}

// proposal is a value with the ballot of the request that has proposed it.
type proposal struct {
	ballot uint8
	value
}

func mergeProposals(own, other proposal) proposal {
	if other.ballot > own.ballot {
		return other
	}
	return own
}

type candidate struct {
	promisedBallot           uint8
	accepted                 proposal
	hasTombstone, isUnsynced bool
	isExpirySuspended        bool
	groupVersion             uint8
}

// mergeProposal is the effect of an accept, an announcement or a pull. Only an accept checks the promise, and is a vote.
func (holder *candidate) mergeProposal(other proposal) {
	if !holder.hasTombstone {
		holder.accepted = mergeProposals(holder.accepted, other)
		holder.promisedBallot = max(holder.promisedBallot, other.ballot)
	}
}

// storeTombstone also removes the record.
func (holder *candidate) storeTombstone() {
	*holder = candidate{hasTombstone: true, isUnsynced: holder.isUnsynced, groupVersion: holder.groupVersion}
}

type phase uint8

const (
	unstarted phase = iota
	preparing
	accepting
	purging
	ended
)

// slotSet has a bit for each candidate slot.
type slotSet uint8

func (slots slotSet) countSlots() int { return bits.OnesCount8(uint8(slots)) }

type request struct {
	phase                phase
	ballot, groupVersion uint8
	votes                slotSet  // Of the current phase.
	highest              proposal // Of the prepare.
	// proposed may reach any candidate at any later time, also after the request has failed. Its ballot is 0 until then.
	proposed          proposal
	precondition      uint8
	isRefused         bool // By its precondition. The client gets 412.
	hasTimedOut       bool
	isExpirySuspended bool // By a voter of the prepare.

	// The remaining fields serve only the invariants.
	hasFailed    bool
	isContended  bool // It has overlapped a request that gives its field the opposite value.
	followsPurge bool
}

func (current request) isRunning() bool { return current.phase != unstarted && current.phase != ended }

// The fields of a value, as a reader sees them.
const (
	blockedField = iota
	deletedField
)

// flagSet has the bit 1 for false, and the bit 2 for true.
type flagSet uint8

func newFlagSet(flag bool) flagSet {
	if flag {
		return 2
	}
	return 1
}

// getEffect returns the field that operation sets, and its new value.
func (operation Operation) getEffect() (field int, flags flagSet) {
	switch operation {
	case Block, Unblock:
		return blockedField, newFlagSet(operation == Block)
	case Delete, Restore:
		return deletedField, newFlagSet(operation == Delete)
	default:
		return deletedField, 0
	}
}

func (operation Operation) isOpposite(other Operation) bool {
	field, flags := operation.getEffect()
	otherField, otherFlags := other.getEffect()
	return field == otherField && flags^otherFlags == newFlagSet(false)|newFlagSet(true)
}

type state struct {
	candidates   [maxCandidateCount + 1]candidate
	requests     [maxRequestCount]request
	groupVersion uint8
	hasHadFault  bool
	usedBallots  uint8   // A bit for each, if they must be distinct.
	pulledSlots  slotSet // By candidate 0, while it is unsynced.

	// The remaining fields serve only the invariants.
	permittedFlags         [2]flagSet // By field.
	hasRestoreWon          bool
	hasExpiryWon, isPurged bool
	hasOverriddenPurge     bool
	hasDelayedErasure      bool
	hasNeedlessRefusal     bool
}

// applyOperation returns the value that a request proposes after its prepare has returned current.
func (model Model) applyOperation(operation Operation, current value) value {
	if current.deletion == expired && model.hasGuard(ExpiredValueIsFinal) {
		return current
	}
	next := current
	switch operation {
	case Block, Unblock:
		next.isBlocked = operation == Block
	case Delete:
		if current.deletion == undeleted { // A repeated delete keeps the deadline.
			next.deletion = retained
		}
	case Restore:
		next.deletion = undeleted
		next.isBlocked = current.isBlocked && model.hasGuard(ChangeKeepsOtherField)
	default:
		isDue := current.deletion == due || current.deletion == retained && !model.hasGuard(ExpiryRechecksDeadline)
		if isDue && (!current.isBlocked || model.hasGuard(ExpiryIgnoresBlock)) {
			next.deletion = expired
		}
	}
	return next
}
