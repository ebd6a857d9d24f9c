package placement

import (
	"cmp"
	"math"
	"slices"
)

// minDeficitGap is how far, in slots, a receiver's deficit must exceed a source's
// for a move. Any gap above 1 lowers the sum of squared deficits, so rebalancing
// terminates; the margin suppresses moves that gain almost nothing.
const minDeficitGap = 1.5

type slotAddress struct {
	group    uint32
	position int
}

// rebalancer moves slots between the active nodes of a pool.
type rebalancer struct {
	*pool
	// slotsBySource lists each member's slots by role, as of the start of the plan.
	slotsBySource map[*member]*[roleCount][]slotAddress
	// isStrict admits only the moves that the final balance needs: from above
	// the target to below it, in a role that the receiver lacks. A strict pass
	// waits for a blocked move instead of substituting a worse one.
	isStrict bool
}

// rebalanceSlots evens out the members' deficits, and returns an estimate of the
// moves that wait for others to end.
func (p *pool) rebalanceSlots() (deferredCount int) {
	if len(p.members) == 0 {
		return 0
	}
	byDeficit := func(a, b *member) int { return cmp.Compare(a.getDeficit(), b.getDeficit()) }
	if slices.MaxFunc(p.members, byDeficit).getDeficit()-slices.MinFunc(p.members, byDeficit).getDeficit() <= minDeficitGap {
		return 0
	}
	r := rebalancer{pool: p, slotsBySource: p.listMemberSlots(), isStrict: true}
	listMembers := func() []*member { return p.members }
	r.moveSlots(listMembers)
	r.isStrict = false
	for _, siblings := range p.machines {
		r.moveSlots(func() []*member { return p.listBlockingSiblings(siblings) })
	}
	if !p.hasMoveInProgress() && !slices.ContainsFunc(p.members, func(m *member) bool { return m.isJoining }) {
		// Nothing is blocked, so the rest of the imbalance needs indirect moves.
		r.moveSlots(listMembers)
	}
	if !p.hasMoveInProgress() {
		return 0
	}
	return p.estimateRemainingMoves()
}

func (p *pool) hasMoveInProgress() bool {
	return slices.ContainsFunc(p.groups, func(group uint32) bool { return hasMove(p.getSlots(group)) })
}

func (p *pool) estimateRemainingMoves() int {
	var excessCount, deficitCount int
	for _, member := range p.members {
		excessCount += max(0, int(-member.getDeficit()))
		if !member.isJoining {
			deficitCount += max(0, int(member.getDeficit()))
		}
	}
	return min(excessCount, deficitCount)
}

func (p *pool) listMemberSlots() map[*member]*[roleCount][]slotAddress {
	slotsByMember := make(map[*member]*[roleCount][]slotAddress, len(p.members))
	for _, member := range p.members {
		slotsByMember[member] = new([roleCount][]slotAddress)
	}
	for _, group := range p.groups {
		if p.spreadsNewGroups && p.m.Groups[group].Created == p.m.Epoch {
			continue
		}
		for position, slot := range p.getSlots(group) {
			if holder := p.getMember(slot.Node); holder != nil {
				list := &slotsByMember[holder][getRole(position)]
				*list = append(*list, slotAddress{group, position})
			}
		}
	}
	return slotsByMember
}

// listBlockingSiblings returns the members of one machine that must pass slots to another of its members.
//
// A machine holds at most one slot of each group, and both ends of a move are on different machines. So if the
// siblings' deficits exceed the number of groups that the machine lacks, the rest must go through a third node.
// A strict pass would relay only one slot per plan, because it never raises that node above its target.
func (p *pool) listBlockingSiblings(siblings []*member) (blocking []*member) {
	blockedCount := -float64(len(p.groups))
	for _, sibling := range siblings {
		blockedCount += float64(sibling.slotCount)
		switch deficit := sibling.getDeficit(); {
		case deficit < 0:
			blocking = append(blocking, sibling)
		case !sibling.isFull && !sibling.isJoining:
			blockedCount += deficit
		}
	}
	if blockedCount <= minDeficitGap {
		return nil
	}
	return blocking
}

// moveSlots serves the largest deficit until no member can receive a slot from a member of listSources.
func (r *rebalancer) moveSlots(listSources func() []*member) {
	var sources []*member
	receivers := slices.DeleteFunc(slices.Clone(r.members), func(receiver *member) bool { return receiver.isFull || receiver.isJoining })
	for len(receivers) > 0 {
		sources = append(sources[:0], listSources()...)
		if len(sources) == 0 {
			return
		}
		index := findExtremeDeficit(receivers, +1)
		if !r.moveSlotTo(receivers[index], sources) || receivers[index].isFull {
			receivers = slices.Delete(receivers, index, index+1)
		}
	}
}

// findExtremeDeficit returns the index of the largest deficit if sign is +1, and
// of the smallest if sign is -1.
func findExtremeDeficit(members []*member, sign float64) int {
	best, bestValue := 0, math.Inf(-1)
	for index, member := range members {
		if value := sign * member.getDeficit(); value > bestValue {
			best, bestValue = index, value
		}
	}
	return best
}

// moveSlotTo tries sources in descending order of their excess slots. It modifies sources.
func (r *rebalancer) moveSlotTo(receiver *member, sources []*member) bool {
	for len(sources) > 0 {
		index := findExtremeDeficit(sources, -1)
		source := sources[index]
		if receiver.getDeficit()-source.getDeficit() <= minDeficitGap ||
			r.isStrict && (receiver.getDeficit() <= 0 || source.getDeficit() >= 0) {
			return false
		}
		if r.moveSlotBetween(source, receiver) {
			return true
		}
		sources = slices.Delete(sources, index, index+1)
	}
	return false
}

// moveSlotBetween tries roles in descending order of the gain in their balance.
func (r *rebalancer) moveSlotBetween(source, receiver *member) bool {
	var gains [roleCount]float64
	roles := make([]int, 0, roleCount)
	for role, slots := range r.slotsBySource[source] {
		receiverDeficit, sourceDeficit := r.getRoleDeficit(receiver, role), r.getRoleDeficit(source, role)
		if len(slots) == 0 || r.isStrict && (receiverDeficit <= 0 || sourceDeficit >= 1) {
			continue
		}
		gains[role] = (receiverDeficit - sourceDeficit - 1) / float64(r.countRolePositions(role))
		roles = append(roles, role)
	}
	slices.SortStableFunc(roles, func(a, b int) int { return cmp.Compare(gains[b], gains[a]) })
	for _, role := range roles {
		if r.moveRandomSlot(source, receiver, role) {
			return true
		}
	}
	return false
}

// moveRandomSlot moves one of the source's eligible slots with role.
func (r *rebalancer) moveRandomSlot(source, receiver *member, role int) bool {
	addresses := r.slotsBySource[source][role]
	offset, sizeOrder := r.random.IntN(len(addresses)), compareSlotSizes(source, receiver)
	for index := range addresses {
		address := addresses[(offset+index)%len(addresses)]
		if sizeOrder > 0 {
			address = addresses[index]
		} else if sizeOrder < 0 {
			address = addresses[len(addresses)-1-index]
		}
		slots := r.getSlots(address.group)
		if slots[address.position].Node == source.node && !r.skipsNewGroup(address.group, receiver) &&
			r.canStartVoluntaryMove(address.group, address.position) && r.canReceive(slots, address.position, receiver) {
			r.assignSlot(address.group, address.position, receiver)
			source.sizeSurplus, receiver.sizeSurplus = source.sizeSurplus-float64(sizeOrder), receiver.sizeSurplus+float64(sizeOrder)
			return true
		}
	}
	return false
}

// skipsNewGroup reports whether receiver has only slots of later growth steps, and group is no older than those. Like
// pool.spreadsNewGroups, this makes an added node fill its deficit with slots that have data.
func (r *rebalancer) skipsNewGroup(group uint32, receiver *member) bool {
	created := r.m.Groups[group].Created
	return r.isStrict && receiver.firstCreated > r.m.Groups[r.groups[0]].Created && created >= receiver.firstCreated && created != r.m.Epoch
}
