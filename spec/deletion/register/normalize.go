package register

import (
	"cmp"
	"slices"
)

// normalizeState merges the states that have the same future.
func (model Model) normalizeState(next *state) {
	for index := range next.requests {
		current := &next.requests[index]
		if current.phase != ended {
			continue
		}
		*current = request{phase: ended, proposed: current.proposed}
		// Without a fault or an eviction, a value that every candidate has passed changes nothing any more.
		if (model.Fault == NoFault || next.hasHadFault) && model.hasGuard(RecordIsNeverEvicted) &&
			!slices.ContainsFunc(next.candidates[:model.CandidateCount], func(holder candidate) bool {
				return holder.accepted.ballot < current.proposed.ballot
			}) {
			current.proposed = proposal{}
		}
	}
	previous := &next.candidates[previousIndex]
	if previous.groupVersion > 0 && !next.candidates[0].isUnsynced && model.hasGuard(VoteChecksGroupVersion) {
		*previous = candidate{groupVersion: previous.groupVersion}
	}
	if model.IsReduced && len(model.Operations) == maxRequestCount && model.Fault == NoFault && model.CandidateCount == maxCandidateCount {
		for _, slot := range []int{0, 1, 0} { // A bubble sort of three.
			next.orderCandidates(slot)
		}
	}
}

// orderCandidates swaps the candidates at slot and slot+1, with their votes, if they are in descending order.
func (current *state) orderCandidates(slot int) {
	first, second := &current.candidates[slot], &current.candidates[slot+1]
	order := cmp.Or(cmp.Compare(first.promisedBallot, second.promisedBallot), cmp.Compare(first.accepted.ballot, second.accepted.ballot))
	for _, coordinator := range current.requests {
		order = cmp.Or(order, cmp.Compare(coordinator.votes>>slot&1, coordinator.votes>>(slot+1)&1))
	}
	if order <= 0 {
		return
	}
	*first, *second = *second, *first
	for index := range current.requests {
		if votes := &current.requests[index].votes; *votes>>slot&1 != *votes>>(slot+1)&1 {
			*votes ^= 0b11 << slot
		}
	}
}
