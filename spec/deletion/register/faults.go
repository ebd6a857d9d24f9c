package register

import (
	"fmt"

	"github.com/coralreel/coralreel/spec/statespace"
)

func (model Model) listFaultSteps() (steps []step) {
	if !model.hasGuard(RecordIsNeverEvicted) {
		steps = append(steps, statespace.NewStep("candidate 0 evicts a record that hides nothing",
			func(current *state) bool { return current.candidates[0].accepted.value == value{deletion: undeleted} },
			func(next *state) { next.candidates[0] = candidate{groupVersion: next.candidates[0].groupVersion} }))
	}
	if model.Fault == NoFault {
		return steps
	}
	if model.Fault == LossBeyondBudget {
		return append(steps, model.listLossBeyondBudgetSteps()...)
	}
	name := map[Fault]string{Replacement: "candidate 0 is replaced", RecordLoss: "candidate 0 loses its record"}[model.Fault]
	steps = append(steps, statespace.NewStep(name, func(current *state) bool { return !current.hasHadFault }, model.injectFault))
	for slot := range model.CandidateCount {
		if slot > 0 || model.Fault == Replacement {
			steps = append(steps, statespace.NewStep(fmt.Sprintf("candidate 0 pulls from the first holder of slot %d", slot),
				func(current *state) bool { return current.candidates[0].isUnsynced }, func(next *state) { model.pullRecord(next, slot) }))
		}
	}
	return steps
}

func (model Model) injectFault(next *state) {
	next.hasHadFault = true
	if model.Fault == Replacement {
		next.candidates[previousIndex] = next.candidates[0]
		next.groupVersion++
	}
	next.candidates[0] = candidate{isUnsynced: true, groupVersion: next.groupVersion}
}

// pullRecord is one call of a tombstone round. Like every call, it gives its receiver the caller's map.
func (model Model) pullRecord(next *state, slot int) {
	puller := &next.candidates[0]
	if model.Fault == RecordLoss && model.hasGuard(PullAfterLossAwaitsTimeout) {
		// The pull follows the loss by more than the timeout of every phase that has counted the lost vote.
		for index := range next.requests {
			coordinator := &next.requests[index]
			coordinator.hasTimedOut = coordinator.hasTimedOut || coordinator.votes&1 != 0
		}
	}
	source := next.getHolder(slot, 0)
	source.groupVersion = next.groupVersion
	model.mergeRecord(puller, *source)
	next.pulledSlots |= 1 << slot
	if next.pulledSlots.countSlots() >= model.getReadQuorumCount() {
		puller.isUnsynced = false
		next.pulledSlots = 0
	}
}

// listLossBeyondBudgetSteps lets the first lost candidate catch up from the survivor alone. The second one then has a read quorum.
func (model Model) listLossBeyondBudgetSteps() []step {
	steps := []step{statespace.NewStep("candidates 0 and 1 lose their records",
		func(current *state) bool { return !current.hasHadFault },
		func(next *state) {
			next.hasHadFault = true
			next.candidates[0], next.candidates[1] = candidate{isUnsynced: true}, candidate{isUnsynced: true}
		})}
	for slot := range 2 {
		steps = append(steps, statespace.NewStep(fmt.Sprintf("candidate %d pulls from every synced candidate", slot),
			func(current *state) bool { return current.candidates[slot].isUnsynced },
			func(next *state) { model.pullFromSynced(next, slot) }))
	}
	return steps
}

func (model Model) pullFromSynced(next *state, slot int) {
	puller, sourceCount := &next.candidates[slot], 0
	for _, source := range next.candidates[:model.CandidateCount] {
		if !source.isUnsynced {
			model.mergeRecord(puller, source)
			sourceCount++
		}
	}
	puller.isUnsynced = false
	if sourceCount < model.getReadQuorumCount() && model.hasGuard(RoundWithoutQuorumSuspends) {
		puller.isExpirySuspended = true
	}
}

func (model Model) mergeRecord(puller *candidate, source candidate) {
	puller.mergeProposal(source.accepted)
	if model.hasGuard(PullCopiesPromise) {
		puller.promisedBallot = max(puller.promisedBallot, source.promisedBallot)
	}
	if source.isExpirySuspended && model.hasGuard(PullCopiesSuspension) {
		puller.isExpirySuspended = true
	}
	if source.hasTombstone || puller.hasTombstone {
		puller.storeTombstone()
	}
}
