// Package identity checks that a replaced node's former process cannot cost an acknowledged record.
//
// The model has one record and one group of three slots, and its fault budget is one machine. So two acknowledgements are
// durable, and two synced answers are a read quorum. The first slot has three sets of disks, which all keep running: the
// original ones and up to two replacements. Any call to that slot may reach any of them, as with outdated DNS entries.
package identity

import (
	"fmt"
	"math/bits"
)

// Guard is a rule of the protocol that a Model can omit.
type Guard string

// The guards. spec/README.md names the production function of each.
const (
	FormerDisksDoNotAcknowledge  Guard = "FormerDisksDoNotAcknowledge"
	PendingDisksDoNotAcknowledge Guard = "PendingDisksDoNotAcknowledge"
	FormerDisksDoNotAnswer       Guard = "FormerDisksDoNotAnswer"
	PendingDisksDoNotAnswer      Guard = "PendingDisksDoNotAnswer"
	ReceiverCatchesUp            Guard = "ReceiverCatchesUp"
	CommitRaisesVersion          Guard = "CommitRaisesVersion"
	CommitWithdrawsClaims        Guard = "CommitWithdrawsClaims"
	CommitEndsRound              Guard = "CommitEndsRound"
	CommitComparesEpoch          Guard = "CommitComparesEpoch"
	FormerDisksDoNotPropose      Guard = "FormerDisksDoNotPropose"
)

// Model selects what Search explores.
type Model struct {
	OmittedGuard         Guard
	HasSecondReplacement bool
}

const (
	// The processes below diskSetCount hold the first slot. Each later one holds a slot of its own.
	diskSetCount = 3
	processCount = diskSetCount + 2
	quorumCount  = 2
	maxEpoch     = 2
)

type identityStatus int

const (
	statusCurrent identityStatus = iota
	statusPending
	statusSuperseded
)

// operation is a write, a lookup or a tombstone round, which was planned with the map of epoch.
type operation struct {
	isActive bool
	epoch    uint8
	slots    uint8 // A bit for each slot whose answer counts.
}

type process struct {
	epoch       uint8 // Of its map.
	committedAt uint8 // The epoch of its identity's commit plus one, or 0 until it has seen that map.
	hasRecord   bool
	isSynced    bool
	isWriting   bool // It has fsynced the record, and has not answered yet.
	round       operation
}

type state struct {
	epoch uint8
	// owners has, by epoch, the disks that the map names for the first slot. Only a commit changes the map.
	owners         [maxEpoch + 1]uint8
	processes      [processCount]process
	write, lookup  operation
	isAcknowledged bool
}

func newState() state {
	var initial state
	for index := range initial.processes {
		if index == 0 || index >= diskSetCount {
			initial.processes[index] = process{committedAt: 1, isSynced: true}
		}
	}
	return initial
}

func getSlotBit(index int) uint8 { return 1 << max(0, index-diskSetCount+1) }

func (current *state) getStatus(index int) identityStatus {
	own := current.processes[index]
	switch {
	case index >= diskSetCount || int(current.owners[own.epoch]) == index:
		return statusCurrent
	case own.committedAt == 0:
		return statusPending
	}
	return statusSuperseded
}

// findViolation returns the invariant that current breaks, or "".
func (current *state) findViolation() string {
	owner := current.processes[current.owners[current.epoch]]
	copyCount := 0
	for index, holder := range current.processes {
		if holder.hasRecord && (index >= diskSetCount || index == int(current.owners[current.epoch])) {
			copyCount++
		}
	}
	// The replacement is the one lost machine until it has caught up. From then on any machine may be lost again.
	isBudgetWhole := owner.isSynced && owner.committedAt == current.epoch+1
	if current.isAcknowledged && (copyCount == 0 || isBudgetWhole && copyCount < quorumCount) {
		return fmt.Sprintf("durability: copyCount=%d isBudgetWhole=%t", copyCount, isBudgetWhole)
	}
	if bits.OnesCount8(current.lookup.slots) >= quorumCount {
		return "lookup: a read quorum has missed the acknowledged record"
	}
	for epoch := uint8(1); epoch < current.epoch; epoch++ {
		if next := current.owners[epoch+1]; next == current.owners[epoch] || next == 0 {
			return "stability: the map names disks again that knew of their commit, or commits them twice"
		}
	}
	return ""
}
