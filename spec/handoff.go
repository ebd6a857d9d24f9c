package spec

import "slices"

// expandHandoff models repair.handOffAll on one node, which moves one record at a time.
func (e *explorer) expandHandoff(s state, node uint8) {
	current := s.handoffs[node]
	if current.phase == phaseIdle {
		for version := s.views[node]; version <= s.version; version++ {
			e.startHandoffs(s, node, version)
		}
		return
	}
	for slot := range uint8(e.SlotCount) {
		if !current.acknowledged.has(slot) && !e.isHandedOff(current, node) {
			e.pushRecord(s, node, slot)
		}
	}
	e.dropRecord(s, node)
	s.handoffs[node] = task{}
	e.emitStep(s, "the handoff of node %d ends or crashes", node)
}

// startHandoffs installs the map of version on node, and picks a record that belongs elsewhere.
func (e *explorer) startHandoffs(s state, node, version uint8) {
	e.installMap(&s, node, version)
	startHandoff := func(selected phase, format string) {
		s.handoffs[node] = task{phase: selected, version: version}
		e.emitStep(s, format, node, version)
	}
	if s.replicas.has(node) && !s.markers.has(node) && e.passesGuard(PrimaryKeepsReplica, !e.holdsSlotBelow(node, version, e.PrimaryCount)) {
		startHandoff(phaseMoveReplica, "node %d starts to hand off its replica under version %d")
	}
	if s.markers.has(node) && !s.replicas.has(node) && !e.holdsSlotBelow(node, version, e.CandidateCount) {
		startHandoff(phaseMoveMarker, "node %d starts to hand off its commit marker under version %d")
	}
	for slot := range uint8(e.SlotCount) {
		if s.listsFragment(node, slot) && e.holders[version][slot] != node {
			startHandoff(phaseMoveFragment+phase(slot), "node %d starts to hand off a fragment under version %d")
		}
	}
}

// pushRecord delivers the request of the handoff on node to the holder of slot.
func (e *explorer) pushRecord(s state, node, slot uint8) {
	handoff := &s.handoffs[node]
	receiver := e.holders[handoff.version][slot]
	isAcknowledged := e.deliverRequest(&s, receiver, handoff.version)
	switch {
	case handoff.phase == phaseMoveReplica && int(slot) < e.countReplicaSlots():
		isAcknowledged = e.restoreReplica(&s, receiver) && isAcknowledged
	case handoff.phase == phaseMoveMarker && int(slot) < e.CandidateCount:
		s.markers.add(receiver)
	case handoff.phase == phaseMoveFragment+phase(slot):
		if !e.inspectFragment(&s, receiver, slot) && s.fragments[slot].has(node) {
			s.storeFragment(receiver, slot)
		}
		isAcknowledged = e.inspectFragment(&s, receiver, slot) && isAcknowledged
	default:
		return
	}
	if isAcknowledged {
		handoff.acknowledged.add(slot)
	}
	if e.isHandedOff(*handoff, node) {
		handoff.acknowledged = 1<<e.SlotCount - 1 // All sufficient sets have the same effect.
	}
	e.emitStep(s, "node %d handles the handoff of node %d", receiver, node)
}

// countReplicaSlots returns how many of the first slots start with a replica, and are offered one by a handoff.
func (model Model) countReplicaSlots() int {
	if model.UsesThirdCandidate {
		return model.CandidateCount
	}
	return model.PrimaryCount
}

// isHandedOff models repair.canDropReplica: a third candidate's replica counts only if node has left the
// candidates, and the new holder of its last slot has acknowledged too.
func (e *explorer) isHandedOff(handoff task, node uint8) bool {
	counted := handoff.acknowledged
	if handoff.phase == phaseMoveReplica && !e.hasSuccessorAcknowledged(handoff, node) {
		counted &= 1<<e.PrimaryCount - 1
	}
	return e.areCopiesDurable(counted)
}

func (e *explorer) hasSuccessorAcknowledged(handoff task, node uint8) bool {
	for version, holders := range slices.Backward(e.holders[:handoff.version+1]) {
		if slot := slices.Index(holders[:e.SlotCount], node); slot >= 0 {
			return version < int(handoff.version) && handoff.acknowledged.has(uint8(slot))
		}
	}
	return false
}

// dropRecord models the conditions of its callers, and holder.DropHandedOff.
func (e *explorer) dropRecord(s state, node uint8) {
	handoff := s.handoffs[node]
	var isMoved bool
	switch handoff.phase {
	case phaseMoveReplica:
		isMoved = e.passesGuard(ReplicaHandoffNeedsDurablePrimaries, e.isHandedOff(handoff, node))
		s.replicas.remove(node)
	case phaseMoveMarker:
		isMoved = e.passesGuard(MarkerHandoffNeedsDurableMarker, e.areCopiesDurable(handoff.acknowledged))
		s.markers.remove(node)
		s.released.remove(node)
	default:
		isMoved = e.passesGuard(FragmentHandoffNeedsAcknowledgement, handoff.acknowledged != 0)
		s.fragments[handoff.phase-phaseMoveFragment].remove(node)
		s.corrupt[handoff.phase-phaseMoveFragment].remove(node)
	}
	if isMoved &&
		e.passesGuard(HandoffChecksVersion, s.views[node] <= handoff.version) &&
		e.passesGuard(HandoffChecksLease, !handoff.isExpired) {
		s.handoffs[node] = task{}
		e.emitStep(s, "node %d drops the record that it handed off", node)
	}
}
