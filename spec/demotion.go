package spec

// expandCoordinator models demotion.demoteBatch. A coordinator belongs to no node, so it also
// stands for requests that outlive their sender.
func (e *explorer) expandCoordinator(s state, index uint8) {
	current := s.coordinators[index]
	if current.phase == phaseIdle {
		for version := range s.version + 1 {
			e.startDemotion(s, index, version)
		}
		return
	}
	if current.phase == phaseRelease {
		for node := range e.nodeCount {
			e.releaseReplica(s, index, node)
		}
	}
	for slot := range uint8(e.SlotCount) {
		switch {
		case current.acknowledged.has(slot):
		case current.phase == phaseEncode:
			e.putFragment(s, index, slot)
		case current.phase == phaseCommit && int(slot) < e.CandidateCount:
			e.putMarker(s, index, slot)
		case current.phase == phaseVerify:
			e.verifyFragment(s, index, slot)
		}
	}
	s.coordinators[index] = task{}
	e.emitStep(s, "coordinator %d ends or crashes", index)
}

// startDemotion skips the encoding if a node reports the commit marker. Otherwise it encodes again.
func (e *explorer) startDemotion(s state, index, version uint8) {
	s.coordinators[index] = task{phase: phaseEncode, version: version}
	e.emitStep(s, "coordinator %d starts to encode under version %d", index, version)
	if e.passesGuard(CommitNeedsDurableStripe, s.markers != 0) {
		s.coordinators[index].phase = phaseCommit
		e.emitStep(s, "coordinator %d starts to commit under version %d", index, version)
	}
}

func (t *task) advancePhase() { t.phase, t.acknowledged = t.phase+1, 0 }

func (e *explorer) putFragment(s state, index, slot uint8) {
	coordinator := &s.coordinators[index]
	node := e.holders[coordinator.version][slot]
	s.storeFragment(node, slot)
	if e.deliverRequest(&s, node, coordinator.version) {
		coordinator.acknowledged.add(slot)
	}
	if e.isStripeDurable(coordinator.acknowledged) {
		coordinator.advancePhase()
	}
	e.emitStep(s, "node %d stores fragment %d for coordinator %d", node, slot, index)
}

func (e *explorer) putMarker(s state, index, slot uint8) {
	coordinator := &s.coordinators[index]
	node := e.holders[coordinator.version][slot]
	s.markers.add(node)
	s.isCommitted = true
	if e.deliverRequest(&s, node, coordinator.version) {
		coordinator.acknowledged.add(slot)
	}
	if e.passesGuard(ReleaseNeedsDurableMarker, e.areCopiesDurable(coordinator.acknowledged)) {
		coordinator.advancePhase()
	}
	e.emitStep(s, "node %d stores the commit marker for coordinator %d", node, index)
}

func (e *explorer) verifyFragment(s state, index, slot uint8) {
	coordinator := &s.coordinators[index]
	node := e.holders[coordinator.version][slot]
	if e.deliverRequest(&s, node, coordinator.version) && e.inspectFragment(&s, node, slot) {
		coordinator.acknowledged.add(slot)
	}
	// The holder evaluates this condition, on a verified fragment set that no longer changes.
	if e.passesGuard(ReleaseNeedsDurableStripe, e.isStripeDurable(coordinator.acknowledged)) {
		coordinator.advancePhase()
	}
	e.emitStep(s, "node %d answers the inspection of coordinator %d", node, index)
}

// releaseReplica models holder.Release. Every node has a lease, and the policy needs no replica.
func (e *explorer) releaseReplica(s state, index, node uint8) {
	coordinator := s.coordinators[index]
	e.deliverRequest(&s, node, coordinator.version)
	if s.replicas.has(node) &&
		e.passesGuard(ReleaseNeedsOwnMarker, s.markers.has(node)) &&
		e.passesGuard(ReleaseChecksVersion, s.views[node] <= coordinator.version) &&
		e.passesGuard(ReleaseChecksLease, !coordinator.isExpired) {
		s.replicas.remove(node)
		s.released.add(node)
		e.emitStep(s, "node %d releases its replica for coordinator %d", node, index)
	}
}
