package placement

import (
	"math"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// evacuateSlots moves slots away from the nodes that are not members, and returns
// how many must wait. Failed nodes go first, because their slots lack data and
// spare machines may be scarce.
func (p *pool) evacuateSlots() (deferredCount int) {
	return p.evacuateNodes(false) + p.evacuateNodes(true)
}

// evacuateNodes evacuates the draining nodes if isServing is true, and the failed ones otherwise.
func (p *pool) evacuateNodes(isServing bool) (deferredCount int) {
	for _, group := range p.groups {
		for position, slot := range p.getSlots(group) {
			if slot.Node == clustermap.NoNode || p.getMember(slot.Node) != nil ||
				p.m.Nodes[slot.Node].State.IsServing() != isServing {
				continue
			}
			if p.needsReversal(slot, position) || p.leavesItsSide(slot) {
				p.reverseMove(group, position)
			} else if receiver := p.chooseReceiver(group, position); receiver != nil {
				p.assignSlot(group, position, receiver)
			} else {
				deferredCount++
			}
		}
	}
	return deferredCount
}

// needsReversal reports whether a candidate slot must return to its draining previous holder, because the receiver is down,
// or to that receiver, because it is active again and the draining node is too full for its handoff.
func (p *pool) needsReversal(slot clustermap.Slot, position int) bool {
	return p.hasDownCandidateReceiver(slot, position, clustermap.StateDraining) ||
		position < clustermap.CandidateCount && slot.Previous != clustermap.NoNode && p.getMember(slot.Previous) != nil &&
			p.m.Nodes[slot.Node].State == clustermap.StateDraining && p.isNodeFull(slot.Node)
}

// leavesItsSide reports whether slot moves from a member with space to the other side of an exchange, as after a cancellation.
// Its reversal saves two copies.
func (p *pool) leavesItsSide(slot clustermap.Slot) bool {
	if slot.Previous == clustermap.NoNode || !p.isOnOtherSide(slot.Node) {
		return false
	}
	source := p.getMember(slot.Previous)
	return source != nil && !source.isOutOfSpace
}

func (p *pool) reverseMove(group uint32, position int) {
	slot := &p.getSlots(group)[position]
	slot.Node, slot.Previous = slot.Previous, slot.Node
	if receiver := p.getMember(slot.Node); receiver != nil {
		receiver.countSlots(position, 1)
	}
}

// hasDownCandidateReceiver reports whether a candidate slot moves from a node in previousState to one that is down.
// That node may have the last replica of an upload, so it must stay listed.
func (p *pool) hasDownCandidateReceiver(slot clustermap.Slot, position int, previousState clustermap.NodeState) bool {
	return position < clustermap.CandidateCount && slot.Previous != clustermap.NoNode &&
		p.getState(slot.Previous) == previousState && p.m.Nodes[slot.Node].State == clustermap.StateDown
}

// chooseReceiver returns the member that should take a slot from a node that is
// not active or out of space, or nil if the move must wait.
func (p *pool) chooseReceiver(group uint32, position int) *member {
	if p.isAwaitingMerge[group] || p.m.Nodes[p.getSlots(group)[position].Node].State.IsServing() && !p.canStartVoluntaryMove(group, position) {
		return nil
	}
	return p.findBestReceiver(group, position)
}

// findBestReceiver is chooseReceiver without the limits on voluntary moves.
func (p *pool) findBestReceiver(group uint32, position int) *member {
	slots := p.getSlots(group)
	slot := slots[position]
	// Either holder may have a last replica, so both stay listed until another candidate ends the move.
	if p.hasDownCandidateReceiver(slot, position, clustermap.StateDown) {
		return nil
	}
	// The new node of a move has failed. An active previous node still has most
	// of the data, so the move is reversed.
	if slot.Previous != clustermap.NoNode && p.getMember(slot.Previous) != nil {
		return p.getMember(slot.Previous)
	}
	var best *member
	bestNeed, sizePenalty := math.Inf(-1), p.computeSizePenalty(group)
	offset := p.random.IntN(max(1, len(p.members)))
	for index := range p.members {
		candidate := p.members[(offset+index)%len(p.members)]
		need := p.computeNeed(candidate, getRole(position)) - sizePenalty*candidate.getLimitedSizeSurplus()
		isBetter := need > bestNeed
		if best != nil && best.isFull != candidate.isFull {
			isBetter = best.isFull
		}
		if isBetter && p.canReceive(slots, position, candidate) {
			best, bestNeed = candidate, need
		}
	}
	return best
}

// computeNeed ranks a member as the receiver of a slot with role.
func (p *pool) computeNeed(m *member, role int) float64 {
	return m.getDeficit() + p.getRoleDeficit(m, role)/float64(p.countRolePositions(role))
}
