package register

import "github.com/coralreel/coralreel/spec/statespace"

// Invariant names a property of every reachable state. The empty Invariant names none.
type Invariant string

const (
	// OneWinner says that an acknowledged restore and the tombstone of the deletion that it has undone never both exist.
	OneWinner Invariant = "one winner"
	// LastRequestHolds says that every read quorum reports each field as its last acknowledged request has set it, or
	// as a request that has overlapped or followed that one. A request that failed before it began does not count.
	LastRequestHolds Invariant = "last request holds"
	// PurgeIsFinal says that no request which begins after an acknowledged purge is acknowledged.
	PurgeIsFinal Invariant = "purge is final"
	// DueVideoExpires says that an expiry which reads a due deletion never leaves it due.
	DueVideoExpires Invariant = "due video expires"
	// RefusalHasCause says that a precondition fails only after the start of a request that gives its field the opposite value.
	RefusalHasCause Invariant = "refusal has a cause"
)

// FindViolation searches for a state that violates one of invariants, and returns that one.
func FindViolation(model Model, invariants ...Invariant) (violated Invariant, result statespace.Result) {
	result = model.buildSpace().FindState(func(current *state) bool {
		for _, invariant := range invariants {
			if model.violatesInvariant(current, invariant) {
				violated = invariant
				return true
			}
		}
		return false
	})
	return violated, result
}

func (model Model) violatesInvariant(current *state, invariant Invariant) bool {
	switch invariant {
	case OneWinner:
		return current.hasRestoreWon && current.hasExpiryWon
	case PurgeIsFinal:
		return current.hasOverriddenPurge
	case DueVideoExpires:
		return current.hasDelayedErasure
	case RefusalHasCause:
		return current.hasNeedlessRefusal
	default:
		return model.hasOutdatedQuorum(current)
	}
}

func (model Model) hasOutdatedQuorum(current *state) bool {
	for missingIndex := range model.CandidateCount {
		read, isConclusive := model.readQuorum(current, missingIndex)
		if isConclusive && (current.permittedFlags[blockedField]&read.getFlags(blockedField) == 0 ||
			current.permittedFlags[deletedField]&read.getFlags(deletedField) == 0) {
			return true
		}
	}
	return false
}

// readQuorum is a lookup on all candidates but one. It is not conclusive if one of them is unsynced or has a tombstone.
func (model Model) readQuorum(current *state, missingIndex int) (read proposal, isConclusive bool) {
	for index, holder := range current.candidates[:model.CandidateCount] {
		if index == missingIndex {
			continue
		}
		if holder.isUnsynced || holder.hasTombstone {
			return proposal{}, false
		}
		read = mergeProposals(read, holder.accepted)
	}
	return read, true
}

func (model Model) recordStart(next *state, index int) {
	field, flags := model.Operations[index].getEffect()
	next.permittedFlags[field] |= flags
	next.requests[index].followsPurge = next.isPurged
	for otherIndex, operation := range model.Operations {
		other := &next.requests[otherIndex]
		if other.isRunning() && !other.hasFailed && operation.isOpposite(model.Operations[index]) {
			other.isContended = true
			next.requests[index].isContended = true
		}
	}
}

func (model Model) recordAcknowledgement(next *state, index int) {
	acknowledged := next.requests[index]
	field, flags := model.Operations[index].getEffect()
	if acknowledged.hasFailed || acknowledged.isRefused || flags == 0 {
		return
	}
	if !acknowledged.isContended {
		next.permittedFlags[field] = flags
	}
	next.hasRestoreWon = next.hasRestoreWon || model.Operations[index] == Restore
	next.hasOverriddenPurge = next.hasOverriddenPurge || acknowledged.followsPurge
}

func (model Model) recordRefusal(next *state, index int) {
	for otherIndex, operation := range model.Operations {
		if next.requests[otherIndex].phase != unstarted && operation.isOpposite(model.Operations[index]) {
			return
		}
	}
	next.hasNeedlessRefusal = true
}
