package placement

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const (
	// Below these shares of the emptiest member's free space, both per weight, a node is full and out of space.
	fullShare       = 0.1
	outOfSpaceShare = 0.01
	// marginSlotCount allows for slots above the mean size, so that a node which has just made space is not filled again.
	marginSlotCount = 2
)

// markFullMembers marks each member that is far fuller than the emptiest one, or lacks the space for another slot.
func (p *pool) markFullMembers(change Change) {
	maxBytesPerWeight := 0.0
	for _, member := range p.members {
		maxBytesPerWeight = max(maxBytesPerWeight, float64(change.FreeBytes[member.node])/member.weight)
	}
	isBelowShare := func(node clustermap.NodeIndex, share float64) bool {
		nodeBytes, isKnown := change.FreeBytes[node]
		return isKnown && float64(nodeBytes)/float64(p.m.Nodes[node].Weight) < share*maxBytesPerWeight
	}
	p.isNodeFull = func(node clustermap.NodeIndex) bool { return isBelowShare(node, fullShare) }
	slotBytes := p.estimateSlotBytes(change.StoredBytes)
	for _, member := range p.members {
		if freeBytes, isKnown := change.FreeBytes[member.node]; isKnown && slotBytes > 0 {
			member.spareSlotCount = float64(freeBytes)/slotBytes - marginSlotCount
		}
		member.isFull = p.isNodeFull(member.node) || member.spareSlotCount < 1
		member.isOutOfSpace = isBelowShare(member.node, outOfSpaceShare)
	}
	for _, group := range p.groups {
		for _, slot := range p.getSlots(group) {
			if slot.Previous != clustermap.NoNode && p.getMember(slot.Node) != nil {
				p.getMember(slot.Node).reserveSlot()
			}
		}
	}
}

func (m *member) reserveSlot() {
	m.spareSlotCount--
	m.isFull = m.isFull || m.spareSlotCount < 1
}

// estimateSlotBytes returns the mean size of a slot, or 0 without reports. It errs upward: it counts both tiers and all widths.
func (p *pool) estimateSlotBytes(storedBytes map[clustermap.NodeIndex]int64) float64 {
	if len(p.groups) == 0 {
		return 0
	}
	var totalBytes int64
	for index, node := range p.m.Nodes {
		if node.Region == p.region && node.Cell == p.cell && node.State != clustermap.StateRemoved {
			totalBytes += storedBytes[clustermap.NodeIndex(index)]
		}
	}
	return float64(totalBytes) / float64(len(p.groups)*p.width)
}

// relieveReceivers unblocks the moves to members that are out of space. A third node cannot take over such a move, because
// the receiver has a part of the records and must stay listed. So the move is reversed, and a later plan chooses another
// receiver. If its source has failed, the receiver may pass the slot on. Otherwise it makes space by giving away its other slots, one at a time.
func (p *pool) relieveReceivers() {
	isBlocked, isSending := map[*member]bool{}, map[*member]bool{}
	for _, group := range p.groups {
		for position, slot := range p.getSlots(group) {
			if slot.Previous == clustermap.NoNode {
				continue
			}
			receiver := p.getMember(slot.Node)
			switch {
			case receiver == nil || !receiver.isOutOfSpace:
				isSending[p.getMember(slot.Previous)] = true
			case p.canReturnSlot(group, position):
				receiver.countSlots(position, -1)
				p.reverseMove(group, position)
				isSending[receiver] = true
			case p.tryPassSlotOn(group, position):
				isSending[receiver] = true
			default:
				isBlocked[receiver] = true
			}
		}
	}
	for _, member := range p.members {
		if isBlocked[member] && !isSending[member] {
			p.moveOneSlotFrom(member)
		}
	}
}

// canReturnSlot reports whether the source of a move can take the slot back, and then keep it or pass it to a node with space.
func (p *pool) canReturnSlot(group uint32, position int) bool {
	slots := p.getSlots(group)
	source := slots[position].Previous
	if !p.m.Nodes[source].State.IsServing() || p.isNodeFull(source) {
		return false
	}
	return p.getMember(source) != nil ||
		slices.ContainsFunc(p.members, func(other *member) bool { return !other.isFull && p.canReceive(slots, position, other) })
}

// tryPassSlotOn makes the receiver of a repair the source of a move to a registered node with space, which rebuilds the rest. The failed
// node then leaves the slot list, so a candidate must have been removed: one that is only down may have a last replica.
func (p *pool) tryPassSlotOn(group uint32, position int) bool {
	slot := &p.getSlots(group)[position]
	source := slot.Previous
	if state := p.m.Nodes[source].State; state.IsServing() || state == clustermap.StateDown && position < clustermap.CandidateCount {
		return false
	}
	if position < clustermap.CandidateCount && slices.ContainsFunc(p.getSlots(group)[:clustermap.CandidateCount], p.isUnblockedMove) {
		return false
	}
	slot.Previous = clustermap.NoNode
	var receiver *member
	if p.canUseSpareMachine(group, position) {
		receiver = p.findBestReceiver(group, position)
	}
	if receiver == nil || receiver.isFull {
		slot.Previous = source
		return false
	}
	p.assignSlot(group, position, receiver)
	return true
}

// isUnblockedMove reports whether slot is moving, unless that is a repair to a member that is out of space. Two such
// repairs must not wait for each other, and passing one on adds no moving slot.
func (p *pool) isUnblockedMove(slot clustermap.Slot) bool {
	if slot.Previous == clustermap.NoNode {
		return false
	}
	receiver := p.getMember(slot.Node)
	return receiver == nil || !receiver.isOutOfSpace || p.m.Nodes[slot.Previous].State.IsServing()
}

func (p *pool) moveOneSlotFrom(source *member) {
	for _, group := range p.groups {
		for position, slot := range p.getSlots(group) {
			if slot.Node != source.node {
				continue
			}
			if receiver := p.chooseReceiver(group, position); receiver != nil && !receiver.isFull {
				p.assignSlot(group, position, receiver)
				return
			}
		}
	}
}
