package spec

// expandUnacknowledgedWrites models repair, promotion and every write whose sender no longer waits.
// Each may have been planned under any version so far, and delayed for any time.
func (e *explorer) expandUnacknowledgedWrites(s state) {
	for version := range s.version + 1 {
		for slot := range uint8(e.SlotCount) {
			e.writeRecords(s, version, slot)
		}
	}
}

func (e *explorer) writeRecords(s state, version, slot uint8) {
	node := e.holders[version][slot]
	e.deliverRequest(&s, node, version)
	if next := s; !s.fragments[slot].has(node) && (e.StartsCold || e.CoordinatorCount > 0) {
		next.storeFragment(node, slot)
		e.emitStep(next, "repair or a delayed write stores fragment %d on node %d", slot, node)
	}
	if next := s; int(slot) < e.CandidateCount && s.isCommitted && !s.markers.has(node) {
		next.markers.add(node)
		e.emitStep(next, "repair or a delayed write stores the commit marker on node %d", node)
	}
	if s.replicas.has(node) {
		return
	}
	if next := s; int(slot) < e.CandidateCount && e.HasPromotion {
		next.replicas.add(node)
		next.released.remove(node)
		e.emitStep(next, "a promotion or a delayed write stores a replica on node %d", node)
	}
	// A cut link may hide every commit marker but the node's own.
	if next := s; int(slot) < e.PrimaryCount && s.replicas&^s.markers != 0 && e.restoreReplica(&next, node) {
		e.emitStep(next, "repair restores the replica on node %d", node)
	}
}

// restoreReplica models replicate.restoreVideo for repair and handoff.
func (e *explorer) restoreReplica(s *state, node uint8) (isStored bool) {
	if !e.passesGuard(RestoreChecksMarker, !s.markers.has(node)) {
		return false
	}
	s.replicas.add(node)
	s.isUndone = s.isUndone || s.released.has(node)
	return true
}

func (e *explorer) expandMapChanges(s state) {
	if int(s.version) < len(e.Moves) {
		e.startMove(s, e.Moves[s.version])
	}
	for slot := range uint8(e.SlotCount) {
		if next := s; s.reports[slot] != 0 {
			if next.reports[slot] = 0; e.passesGuard(MoveEndChecksVersion, s.reports[slot] == s.version) {
				next.previous[slot] = 0
			}
			e.emitStep(next, "the controllers receive the end of the move of slot %d under version %d", slot, s.reports[slot])
		}
		for node := range e.nodeCount {
			if next := s; s.previous[slot].has(node) && e.passesGuard(MoveEndNeedsEmptyHolder, e.isEmptied(&s, node)) {
				e.installMap(&next, node, s.version)
				next.reports[slot] = s.version
				e.emitStep(next, "node %d reports the end of the move of slot %d", node, slot)
			}
		}
	}
}

func (e *explorer) isEmptied(s *state, node uint8) bool {
	for slot := range uint8(e.SlotCount) {
		if s.listsFragment(node, slot) {
			return false
		}
	}
	return !(s.replicas | s.markers).has(node)
}

// startMove models placement's assignSlot and canReceive.
func (e *explorer) startMove(s state, move Move) {
	previous := &s.previous[move.Slot]
	switch {
	case previous.has(move.Node), *previous == 0 && !e.getListedNodes(&s).has(move.Node):
		*previous = 1 << e.holders[s.version][move.Slot]
	case *previous != 0 && !e.getListedNodes(&s).has(move.Node) && int(s.lossCount) < e.FaultBudget:
		// The new node of a move is replaced only if it is marked down. It may still be running.
		s.lossCount++
	default:
		return
	}
	s.version++
	e.emitStep(s, "version %d moves slot %d to node %d", s.version, move.Slot, move.Node)
}

func (e *explorer) expandFaults(s state, node uint8) {
	if int(s.lossCount) == e.FaultBudget {
		return
	}
	s.lossCount++
	for slot := range uint8(e.SlotCount) {
		if next := s; e.HasCorruption && s.fragments[slot].has(node) {
			next.fragments[slot].remove(node)
			next.corrupt[slot].add(node)
			e.emitStep(next, "fragment %d on node %d becomes corrupt", slot, node)
		}
	}
	if !e.HasDiskLoss {
		return
	}
	for slot := range e.SlotCount {
		s.fragments[slot].remove(node)
		s.corrupt[slot].remove(node)
	}
	s.replicas.remove(node)
	s.markers.remove(node)
	s.released.remove(node)
	if e.RenewsBudget && s.views[node] > 0 {
		s.replaced.add(node)
	}
	s.views[node], s.handoffs[node] = 0, task{}
	e.emitStep(s, "node %d loses its disks, and restarts with the bootstrap map", node)
}

// renewBudget lets more time pass than a lease lasts. The promise then covers new faults again, provided
// that the replicas alone or the stripe alone satisfy it, as the durability rule requires. A holder that has
// reported the end of its move does not count.
func (e *explorer) renewBudget(s state) {
	if !e.RenewsBudget || s.lossCount == 0 {
		return
	}
	s.lossCount, s.hasRenewed = 0, true
	afterMoves := s
	for slot, version := range s.reports {
		if version == s.version {
			afterMoves.previous[slot] = 0
		}
	}
	replicasAlone, stripeAlone := afterMoves, afterMoves
	replicasAlone.fragments, stripeAlone.replicas = [maxSlotCount]bitSet{}, 0
	if e.findViolation(&replicasAlone) != "" && e.findViolation(&stripeAlone) != "" {
		return
	}
	// A replaced node counts as lost until it has the controllers' map.
	for node := range e.nodeCount {
		if s.replaced.has(node) {
			e.installMap(&s, node, s.version)
		}
	}
	s.replaced = 0
	for index := range s.coordinators {
		// Every lease is issued before the inspection starts.
		coordinator := &s.coordinators[index]
		coordinator.isExpired = coordinator.phase == phaseRelease || coordinator.phase == phaseVerify && coordinator.acknowledged != 0
	}
	for index := range s.handoffs {
		s.handoffs[index].isExpired = s.handoffs[index].acknowledged != 0
	}
	e.emitStep(s, "all leases expire, and the fault budget is restored")
}
