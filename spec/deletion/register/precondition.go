package register

import "slices"

// canReadPrecondition lets a client read any ballot up to the highest accepted one, which includes every result of a lookup.
func (model Model) canReadPrecondition(current *state, index int, precondition uint8) bool {
	if _, flags := model.Operations[index].getEffect(); !model.HasPreconditions || flags == 0 {
		return precondition == 0
	}
	return slices.ContainsFunc(current.candidates[:], func(holder candidate) bool {
		return precondition <= holder.accepted.ballot || precondition <= holder.promisedBallot && !model.hasGuard(PreconditionIsAcceptedBallot)
	})
}

// applyPrecondition returns the value that request index proposes, given the value changed that it would propose without a precondition.
func (model Model) applyPrecondition(next *state, index int, changed value) value {
	coordinator, operation := &next.requests[index], model.Operations[index]
	field, flags := operation.getEffect()
	read := coordinator.highest.value
	if flags == 0 || read.deletion == expired {
		return changed
	}
	lastBallot := read.fieldBallots[field]
	if !model.hasGuard(PreconditionIsPerField) {
		lastBallot = coordinator.highest.ballot
	}
	isChecked := (operation != Delete || model.hasGuard(DeleteHasPrecondition)) && (operation != Restore || model.hasGuard(RestoreHasPrecondition))
	isSuperseded, isUnchanged := isChecked && lastBallot > coordinator.precondition, read.getFlags(field) == flags
	switch {
	case isSuperseded && !isUnchanged:
		coordinator.isRefused = true
		model.recordRefusal(next, index)
		return read
	case isSuperseded && !model.hasGuard(SupersededFieldGetsBallot), isUnchanged && !model.hasGuard(UnchangedFieldGetsBallot):
		return changed
	default:
		changed.fieldBallots[field] = coordinator.ballot
		return changed
	}
}
