package identity

import (
	"fmt"
	"math/bits"
)

// stepper lists the successors of one state.
type stepper struct {
	Model
	from  state
	visit func(label string, next state)
}

func (s stepper) addStep(label string, change func(next *state)) {
	next := s.from
	change(&next)
	for index := range next.processes {
		// These fields no longer affect any step, and clearing them merges equivalent states.
		own := &next.processes[index]
		own.isWriting = own.isWriting && next.write.isActive
		if next.getStatus(index) == statusSuperseded {
			own.round = operation{}
		}
	}
	if next != s.from {
		s.visit(label, next)
	}
}

func (s stepper) listSteps() {
	for epoch := range s.from.epoch + 1 {
		if !s.from.isAcknowledged {
			s.addStep(fmt.Sprintf("a gateway starts the write under epoch %d", epoch), func(next *state) {
				next.write = operation{isActive: true, epoch: epoch}
				for index := range next.processes {
					next.processes[index].isWriting = false
				}
			})
		}
	}
	if s.from.isAcknowledged {
		s.addStep("a gateway starts a lookup", func(next *state) { next.lookup = operation{isActive: true, epoch: next.epoch} })
	}
	for index, own := range s.from.processes {
		if index == diskSetCount-1 && (s.from.epoch == 0 || !s.HasSecondReplacement) {
			continue // The two replacements are interchangeable, so the second one starts after a commit.
		}
		for epoch := own.epoch + 1; epoch <= s.from.epoch; epoch++ {
			s.addStep(fmt.Sprintf("process %d installs epoch %d", index, epoch), func(next *state) { s.installMap(next, index, epoch) })
		}
		s.listWriteSteps(index)
		s.listLookupSteps(index)
		if index < diskSetCount {
			s.listCommitSteps(index)
			s.listRoundSteps(index)
		}
	}
}

func (s stepper) installMap(next *state, index int, epoch uint8) {
	own := &next.processes[index]
	if epoch <= own.epoch {
		return
	}
	own.epoch = epoch
	if index < diskSetCount && next.getStatus(index) == statusCurrent {
		own.committedAt = epoch + 1
		own.isSynced = own.isSynced && s.OmittedGuard == CommitWithdrawsClaims
		if s.OmittedGuard != CommitEndsRound {
			own.round = operation{}
		}
	}
}

// receiveCall lets a process fetch the caller's map.
func (s stepper) receiveCall(next *state, index int, epoch uint8) {
	if s.OmittedGuard != ReceiverCatchesUp {
		s.installMap(next, index, epoch)
	}
}

func (s stepper) isUnchangedSince(own process, epoch uint8) bool {
	return own.epoch <= epoch || s.OmittedGuard == CommitRaisesVersion
}

// isCounted reports whether the answer of a process counts for a caller with the map of epoch.
func (s stepper) isCounted(next *state, index int, epoch uint8, formerGuard, pendingGuard Guard) bool {
	status := next.getStatus(index)
	return s.isUnchangedSince(next.processes[index], epoch) &&
		(status != statusSuperseded || s.OmittedGuard == formerGuard) && (status != statusPending || s.OmittedGuard == pendingGuard)
}

func (s stepper) listWriteSteps(index int) {
	if !s.from.write.isActive {
		return
	}
	s.addStep(fmt.Sprintf("process %d stores the record", index), func(next *state) {
		s.receiveCall(next, index, next.write.epoch)
		next.processes[index].hasRecord = true
		next.processes[index].isWriting = true
	})
	if !s.from.processes[index].isWriting {
		return
	}
	s.addStep(fmt.Sprintf("process %d answers the write", index), func(next *state) {
		next.processes[index].isWriting = false
		if s.isCounted(next, index, next.write.epoch, FormerDisksDoNotAcknowledge, PendingDisksDoNotAcknowledge) {
			next.write.slots |= getSlotBit(index)
		}
		if bits.OnesCount8(next.write.slots) >= quorumCount {
			next.write, next.isAcknowledged = operation{}, true
		}
	})
}

// listLookupSteps counts only the answers without the record, because any other one decides the lookup correctly.
func (s stepper) listLookupSteps(index int) {
	if !s.from.lookup.isActive {
		return
	}
	s.addStep(fmt.Sprintf("process %d answers the lookup", index), func(next *state) {
		s.receiveCall(next, index, next.lookup.epoch)
		own := next.processes[index]
		if own.isSynced && !own.hasRecord && s.isCounted(next, index, next.lookup.epoch, FormerDisksDoNotAnswer, PendingDisksDoNotAnswer) {
			next.lookup.slots |= getSlotBit(index)
		}
	})
}

// listCommitSteps lets the controllers commit the proposal that a process makes under its own map.
func (s stepper) listCommitSteps(index int) {
	status := s.from.getStatus(index)
	proposes := status == statusPending || status == statusSuperseded && s.OmittedGuard == FormerDisksDoNotPropose
	isProposalCurrent := s.from.processes[index].epoch == s.from.epoch || s.OmittedGuard == CommitComparesEpoch
	if proposes && isProposalCurrent && s.from.epoch < maxEpoch {
		s.addStep(fmt.Sprintf("the controllers commit process %d", index), func(next *state) {
			next.epoch++
			next.owners[next.epoch] = uint8(index)
		})
	}
}

// listRoundSteps lets unsynced disks catch up. Their own slot is missing, so both others must answer.
func (s stepper) listRoundSteps(index int) {
	own := s.from.processes[index]
	if own.isSynced || s.from.getStatus(index) == statusSuperseded {
		return
	}
	s.addStep(fmt.Sprintf("process %d starts a round", index), func(next *state) {
		next.processes[index].round = operation{isActive: true, epoch: own.epoch}
	})
	if bits.OnesCount8(own.round.slots) >= quorumCount {
		s.addStep(fmt.Sprintf("process %d has caught up", index), func(next *state) {
			next.processes[index].round = operation{}
			next.processes[index].isSynced = true
		})
	}
	for source := diskSetCount; source < processCount && own.round.isActive; source++ {
		s.addStep(fmt.Sprintf("process %d pulls from process %d", index, source), func(next *state) {
			s.receiveCall(next, source, own.round.epoch)
			if s.isUnchangedSince(next.processes[source], own.round.epoch) {
				next.processes[index].round.slots |= getSlotBit(source)
				next.processes[index].hasRecord = own.hasRecord || next.processes[source].hasRecord
			}
		})
	}
}
