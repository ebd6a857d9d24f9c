package spec

// Invariant names a property of every reachable state. To survive means to remain on nodes that the
// controllers' map lists, whichever machines the rest of the fault budget removes.
type Invariant string

const (
	// Durability: a replica or enough fragments survive.
	Durability Invariant = "durability"
	// Repairability: a replica or a commit marker survives. Repair finds a video by these records only.
	Repairability Invariant = "repairability"
	// StableRelease: repair does not restore a replica on a node that released it.
	StableRelease Invariant = "stable release"
	// CommitOrder: the stripe survives once a commit marker exists, and the commit marker once a replica is released.
	// It is checked until the first renewal of the budget, which may rest on replicas alone.
	CommitOrder Invariant = "commit order"
)

// getListedNodes returns the nodes that readers and repair ask.
func (e *explorer) getListedNodes(s *state) (nodes bitSet) {
	for slot, holder := range e.holders[s.version][:e.SlotCount] {
		nodes |= 1<<holder | s.previous[slot]
	}
	return nodes
}

// findViolation returns an invariant that s violates, or "". It enumerates the losses, instead of
// applying the counting rule that the modelled protocol uses.
func (e *explorer) findViolation(s *state) (violated Invariant) {
	if s.isUndone {
		return StableRelease
	}
	listed, hasReleased := e.getListedNodes(s), e.StartsCold || s.released != 0
	for lost := range bitSet(1) << e.nodeCount {
		if lost.countMembers() != e.FaultBudget-int(s.lossCount) {
			continue
		}
		surviving := listed &^ lost
		hasReplica, hasMarker := s.replicas&surviving != 0, s.markers&surviving != 0
		hasStripe := e.countReadableFragments(s, surviving) >= e.DataFragmentCount
		switch {
		case !hasReplica && !hasStripe:
			return Durability
		case !hasReplica && !hasMarker:
			violated = Repairability
		case violated == "" && !s.hasRenewed && (s.isCommitted && !hasStripe || hasReleased && !hasMarker):
			violated = CommitOrder
		}
	}
	return violated
}

// countReadableFragments counts a fragment only on the current or previous holder of its own slot.
func (e *explorer) countReadableFragments(s *state, nodes bitSet) (fragmentCount int) {
	for slot, holder := range e.holders[s.version][:e.SlotCount] {
		if s.fragments[slot]&nodes&(1<<holder|s.previous[slot]) != 0 {
			fragmentCount++
		}
	}
	return fragmentCount
}
