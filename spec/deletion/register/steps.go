package register

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/spec/statespace"
)

type step = statespace.Step[state]

func (model Model) buildSpace() statespace.Space[state] {
	space := statespace.Space[state]{
		Initial:   state{permittedFlags: [2]flagSet{blockedField: newFlagSet(false), deletedField: newFlagSet(true)}},
		Steps:     model.listFaultSteps(),
		Normalize: model.normalizeState,
	}
	for index, operation := range model.Operations {
		name := fmt.Sprintf("%s#%d", operation, index)
		space.Steps = slices.Concat(space.Steps, model.listCoordinatorSteps(name, index), model.listMessageSteps(name, index))
	}
	return space
}

func (model Model) newStartStep(name string, index int, ballot, precondition uint8) step {
	name = fmt.Sprintf("%s starts with ballot %d", name, ballot)
	if model.HasPreconditions {
		name += fmt.Sprintf(" and precondition %d", precondition)
	}
	return statespace.NewStep(name,
		func(current *state) bool {
			awaitsLoss := model.Fault == LossBeyondBudget && model.Operations[index] == Expire && !current.hasHadFault
			return current.requests[index].phase == unstarted && current.usedBallots&(1<<ballot) == 0 && !awaitsLoss &&
				model.canReadPrecondition(current, index, precondition)
		},
		func(next *state) {
			next.requests[index] = request{phase: preparing, ballot: ballot, precondition: precondition}
			if model.Operations[index] == Purge {
				next.requests[index] = request{phase: purging}
			}
			if model.IsReduced && len(model.Operations) == maxRequestCount {
				next.usedBallots |= 1 << ballot
			}
			model.recordStart(next, index)
		})
}

func (model Model) listCoordinatorSteps(name string, index int) (steps []step) {
	maxBallot := uint8(len(model.Operations))
	for ballot := range maxBallot {
		for precondition := range maxBallot + 1 {
			steps = append(steps, model.newStartStep(name, index, ballot+1, precondition))
		}
	}
	return append(steps,
		statespace.NewStep(name+" repeats its phase under the new map",
			func(current *state) bool {
				return current.requests[index].isRunning() && current.requests[index].groupVersion < current.groupVersion
			},
			func(next *state) {
				next.requests[index].groupVersion = next.groupVersion
				next.requests[index].votes = 0
			}),
		statespace.NewStep(name+" ends its phase",
			func(current *state) bool { return model.hasQuorum(current, index) },
			func(next *state) { model.endPhase(next, index) }),
		statespace.NewStep(name+" fails",
			func(current *state) bool { return current.requests[index].isRunning() },
			func(next *state) {
				next.requests[index].hasFailed = true
				if model.hasGuard(FailedRequestStops) && !model.HasPreconditions {
					next.requests[index].phase = ended
				}
			}))
}

func (model Model) hasQuorum(current *state, index int) bool {
	coordinator := current.requests[index]
	voteCount := coordinator.votes.countSlots()
	switch {
	case coordinator.hasTimedOut && model.hasGuard(TimeoutFollowsLastVote):
		return false
	case coordinator.phase == preparing && !model.hasGuard(PrepareNeedsDurableSet),
		coordinator.phase == accepting && !model.hasGuard(AcceptNeedsDurableSet):
		return voteCount >= model.getReadQuorumCount()
	case coordinator.phase == accepting && coordinator.proposed.deletion == expired && !model.hasGuard(TombstoneNeedsOwnVotes):
		return !slices.ContainsFunc(current.candidates[:model.CandidateCount], func(holder candidate) bool {
			return holder.accepted != coordinator.proposed
		})
	default:
		return voteCount >= durableCount
	}
}

func (model Model) endPhase(next *state, index int) {
	coordinator := &next.requests[index]
	coordinator.votes = 0
	switch coordinator.phase {
	case preparing:
		model.proposeValue(next, index)
	case accepting:
		model.completeWrite(next, index, coordinator.proposed.value)
	default:
		next.isPurged = true
		coordinator.phase = ended
	}
}

func (model Model) proposeValue(next *state, index int) {
	coordinator := &next.requests[index]
	read := coordinator.highest.value
	changed := model.applyOperation(model.Operations[index], read)
	if model.HasPreconditions {
		changed = model.applyPrecondition(next, index, changed)
	}
	if model.Operations[index] == Expire && coordinator.isExpirySuspended {
		changed = read
	} else if model.Operations[index] == Expire && changed.deletion == due {
		next.hasDelayedErasure = true
	}
	coordinator.highest, coordinator.precondition, coordinator.isExpirySuspended = proposal{}, 0, false
	if changed == read && !model.hasGuard(UnchangedValueIsWritten) || changed.deletion == expired && !model.hasGuard(TombstoneFollowsAccept) {
		model.completeWrite(next, index, changed)
		return
	}
	coordinator.phase = accepting
	coordinator.proposed = proposal{coordinator.ballot, changed}
}

// completeWrite makes every request that has written an expired value go on to the tombstone. A client then gets 410.
func (model Model) completeWrite(next *state, index int, written value) {
	coordinator := &next.requests[index]
	coordinator.phase = ended
	if written.deletion != expired {
		model.recordAcknowledgement(next, index)
		return
	}
	next.hasExpiryWon = true
	if !model.IsReduced {
		*coordinator = request{phase: purging, groupVersion: coordinator.groupVersion, proposed: coordinator.proposed}
	}
}

func (model Model) listMessageSteps(name string, index int) (steps []step) {
	for slot := range model.CandidateCount {
		steps = append(steps,
			statespace.NewStep(fmt.Sprintf("candidate %d votes for %s", slot, name),
				func(current *state) bool { return model.canVote(current, index, slot) },
				func(next *state) { model.storeVote(next, index, slot) }),
			statespace.NewStep(fmt.Sprintf("the value of %s reaches candidate %d without a vote", name, slot),
				func(current *state) bool {
					return current.requests[index].proposed.ballot > current.candidates[slot].accepted.ballot
				},
				func(next *state) { next.candidates[slot].mergeProposal(next.requests[index].proposed) }))
	}
	return steps
}

// getHolder returns the node that has slot in the map of groupVersion.
func (current *state) getHolder(slot int, groupVersion uint8) *candidate {
	if slot == 0 && groupVersion < current.groupVersion {
		return &current.candidates[previousIndex]
	}
	return &current.candidates[slot]
}

func (model Model) canVote(current *state, index, slot int) bool {
	coordinator := &current.requests[index]
	holder := current.getHolder(slot, coordinator.groupVersion)
	switch {
	case !coordinator.isRunning() || coordinator.groupVersion < holder.groupVersion && model.hasGuard(VoteChecksGroupVersion):
		return false
	case coordinator.phase == purging:
		return !holder.isUnsynced || !model.hasGuard(PurgeCountsOnlySynced)
	case holder.hasTombstone && model.hasGuard(TombstoneRefusesVotes), holder.isUnsynced && model.hasGuard(UnsyncedDoesNotVote):
		return false
	case coordinator.phase == accepting:
		return coordinator.ballot >= holder.promisedBallot || !model.hasGuard(AcceptChecksPromise)
	default:
		// Two durable sets intersect, so the strict comparison gives each ballot to at most one request.
		return coordinator.ballot > holder.promisedBallot || coordinator.ballot == holder.promisedBallot && !model.hasGuard(PrepareNeedsHigherBallot)
	}
}

func (model Model) storeVote(next *state, index, slot int) {
	coordinator := &next.requests[index]
	holder := next.getHolder(slot, coordinator.groupVersion)
	holder.groupVersion = max(holder.groupVersion, coordinator.groupVersion)
	coordinator.votes |= 1 << slot
	switch coordinator.phase {
	case preparing:
		coordinator.highest = mergeProposals(coordinator.highest, holder.accepted)
		if holder.isExpirySuspended && model.hasGuard(PrepareReturnsSuspension) {
			coordinator.isExpirySuspended = true
		}
		if model.hasGuard(PrepareStoresPromise) {
			holder.promisedBallot = coordinator.ballot
		}
	case accepting:
		holder.mergeProposal(coordinator.proposed)
	default:
		holder.storeTombstone()
	}
}
