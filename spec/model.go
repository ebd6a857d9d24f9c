// Package spec is an exhaustive model of one video under demotion, promotion, repair and handoff.
//
// A step is one message handler or one atomic section of the production code, so inspections are not
// atomic and any task may pause for ever between two steps. Where the model is simpler than the
// code, it permits more: README.md lists each abstraction, and the production function of each Guard.
package spec

import "math/bits"

// Capacities of the fixed-size state.
const (
	maxNodeCount        = 5
	maxSlotCount        = 4
	maxCoordinatorCount = 2
)

// Guard names one check of the production code that a Model can omit.
type Guard uint8

// The guards. README.md describes each.
const (
	NoGuard Guard = iota
	CommitNeedsDurableStripe
	ReleaseNeedsDurableMarker
	ReleaseNeedsOwnMarker
	ReleaseNeedsDurableStripe
	ReleaseChecksVersion
	ReleaseChecksLease
	InspectionVerifiesFragment
	RestoreChecksMarker
	ReceiverCatchesUp
	AcknowledgementChecksVersion
	FragmentHandoffNeedsAcknowledgement
	ReplicaHandoffNeedsDurablePrimaries
	PrimaryKeepsReplica
	MarkerHandoffNeedsDurableMarker
	HandoffChecksVersion
	HandoffChecksLease
	MoveEndNeedsEmptyHolder
	MoveEndChecksVersion
	guardCount
)

// Layout is the shape of a group. Its first PrimaryCount slots are the primaries, and its first
// CandidateCount slots the replica candidates.
type Layout struct {
	SlotCount, CandidateCount, PrimaryCount, DataFragmentCount int
	// FaultBudget is the number of machines that may be lost. It stands for a region plus two machines.
	FaultBudget int
}

// Move gives a slot to a node, which starts a new version of the group.
type Move struct{ Slot, Node uint8 }

// Model is one bounded instance of the protocol. At version 0, node i holds slot i.
type Model struct {
	Layout
	// Moves happen in this order, each at any time that the planner permits.
	Moves            []Move
	CoordinatorCount int
	// StartsCold starts with a stripe and its commit markers, instead of replicas on the primaries.
	StartsCold   bool
	HasPromotion bool
	// UsesThirdCandidate gives every candidate a replica at the start, and lets a handoff count on each.
	UsesThirdCandidate bool
	// HasDiskLoss and HasCorruption enable those faults. Each occurrence uses one unit of FaultBudget.
	HasDiskLoss, HasCorruption bool
	// RenewsBudget restores the whole FaultBudget whenever one tier is durable and all leases expire.
	RenewsBudget bool
	OmittedGuard Guard
}

// bitSet is a set of nodes or of slots.
type bitSet uint8

func (set bitSet) has(index uint8) bool { return set&(1<<index) != 0 }
func (set *bitSet) add(index uint8)     { *set |= 1 << index }
func (set *bitSet) remove(index uint8)  { *set &^= 1 << index }
func (set bitSet) countMembers() int    { return bits.OnesCount8(uint8(set)) }

// phase is the step that a coordinator or a handoff is at.
type phase uint8

const (
	phaseIdle phase = iota
	phaseEncode
	phaseCommit
	phaseVerify
	phaseRelease
	phaseMoveReplica
	phaseMoveMarker
	phaseMoveFragment // Plus the index of the fragment.
)

// task is the memory of a coordinator or of a node's handoff. A crash resets it.
type task struct {
	phase        phase
	version      uint8  // Of the view that the task was planned with.
	acknowledged bitSet // Slots.
	isExpired    bool   // The lease for acknowledged has expired.
}

// state is comparable, so that it can be a map key.
type state struct {
	// The nodes that have each record on disk.
	replicas, markers bitSet
	fragments         [maxSlotCount]bitSet
	corrupt           [maxSlotCount]bitSet // Fragments that the index lists, but that fail verification.

	version  uint8                // The controllers' version of the group.
	previous [maxSlotCount]bitSet // The previous holder of each moving slot.
	reports  [maxSlotCount]uint8  // The version of an undelivered move end; no move has version 0.
	views    [maxNodeCount]uint8  // The version in each node's map.

	coordinators [maxCoordinatorCount]task
	handoffs     [maxNodeCount]task

	// History, which the protocol cannot read.
	lossCount   uint8
	isCommitted bool   // A commit marker has been written.
	hasRenewed  bool   // The fault budget has been restored.
	released    bitSet // Nodes that released their replica, and kept their disk and their commit marker's slot since.
	replaced    bitSet // Nodes whose map has gone back, since the last renewal of the budget.
	isUndone    bool   // Repair has restored a replica on a node in released.
}

// step labels a transition.
type step struct {
	format    string
	arguments [3]uint8
}

// explorer generates the successors of a state. Its methods take the state by value and modify that copy.
type explorer struct {
	Model
	nodeCount   uint8
	movingNodes bitSet                // Nodes that gain or lose a slot in some version.
	holders     [][maxSlotCount]uint8 // By version and slot.
	visit       func(next *state, taken step)
	successor   state // The argument of visit, which would otherwise be allocated for each call.
}

func newExplorer(model Model) *explorer {
	e := &explorer{Model: model, nodeCount: uint8(model.SlotCount), holders: [][maxSlotCount]uint8{{0, 1, 2, 3}}}
	for version, move := range model.Moves {
		e.holders = append(e.holders, e.holders[version])
		e.holders[version+1][move.Slot] = move.Node
		e.movingNodes |= 1<<move.Node | 1<<e.holders[version][move.Slot]
		e.nodeCount = max(e.nodeCount, move.Node+1)
	}
	return e
}

func (e *explorer) buildInitialState() (s state) {
	if !e.StartsCold {
		s.replicas = 1<<e.countReplicaSlots() - 1
		return s
	}
	s.markers, s.isCommitted = 1<<e.CandidateCount-1, true
	for slot := range uint8(e.SlotCount) {
		s.fragments[slot].add(slot)
	}
	return s
}

func (e *explorer) expandState(s state) {
	for index := range uint8(e.CoordinatorCount) {
		e.expandCoordinator(s, index)
	}
	for node := range e.nodeCount {
		e.expandHandoff(s, node)
		e.expandFaults(s, node)
	}
	e.expandUnacknowledgedWrites(s)
	e.expandMapChanges(s)
	e.renewBudget(s)
}

// emitStep reports a successor. format has one verb per argument.
func (e *explorer) emitStep(next state, format string, arguments ...uint8) {
	taken := step{format: format}
	copy(taken.arguments[:], arguments)
	e.successor = next
	e.visit(&e.successor, taken)
}

// passesGuard returns the outcome of a guard whose condition is isSatisfied.
func (e *explorer) passesGuard(guard Guard, isSatisfied bool) bool {
	return isSatisfied || guard == e.OmittedGuard
}

// holdsSlotBelow reports whether node holds one of the first slotCount slots at version.
func (e *explorer) holdsSlotBelow(node, version uint8, slotCount int) bool {
	for _, holder := range e.holders[version][:slotCount] {
		if holder == node {
			return true
		}
	}
	return false
}

func (e *explorer) areCopiesDurable(slots bitSet) bool { return slots.countMembers() > e.FaultBudget }

func (e *explorer) isStripeDurable(slots bitSet) bool {
	return slots.countMembers() >= e.DataFragmentCount+e.FaultBudget
}

// installMap advances the map of node. A node whose slot never changes stays at version 0, and so passes
// every check of the version: that permits more than the code does, with fewer states.
func (e *explorer) installMap(s *state, node, version uint8) {
	if !e.movingNodes.has(node) || version <= s.views[node] {
		return
	}
	s.views[node] = version
	if e.OmittedGuard != HandoffChecksVersion {
		s.handoffs[node] = task{} // It can no longer drop its record, so it equals an idle one.
	}
}

// deliverRequest makes node fetch the sender's map, and reports whether it may acknowledge.
func (e *explorer) deliverRequest(s *state, node, version uint8) (isAcknowledged bool) {
	if e.OmittedGuard != ReceiverCatchesUp {
		e.installMap(s, node, version)
	}
	return e.passesGuard(AcknowledgementChecksVersion, s.views[node] <= version)
}

func (s *state) storeFragment(node, slot uint8) {
	s.fragments[slot].add(node)
	s.corrupt[slot].remove(node)
}

func (s *state) listsFragment(node, slot uint8) bool {
	return (s.fragments[slot] | s.corrupt[slot]).has(node)
}

// inspectFragment is the answer of node to an inspection that asks for verification.
func (e *explorer) inspectFragment(s *state, node, slot uint8) bool {
	return s.listsFragment(node, slot) && e.passesGuard(InspectionVerifiesFragment, s.fragments[slot].has(node))
}
