package placement

import (
	"math"
	"math/rand/v2"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// A role is a class of positions that is balanced separately: each replica
// candidate position is its own role, and the other positions share one.
const (
	fragmentRole = clustermap.CandidateCount
	roleCount    = fragmentRole + 1
)

func getRole(position int) int { return min(position, fragmentRole) }

// member is an active node of a pool.
type member struct {
	node    clustermap.NodeIndex
	machine int
	weight  float64
	// target is the number of slots that the node's weight warrants.
	target     float64
	slotCount  int
	roleCounts [roleCount]int
	// firstCreated is the lowest Group.Created of the node's slots that are not moving, or 0 if it has none.
	firstCreated clustermap.Epoch
	// quota is the number of slots that fillGroups has yet to assign to the node.
	quota int
	// isJoining means that the node has a target, but receives no slot yet.
	isJoining bool
	// isFull means that a move to the node might never end.
	isFull bool
	// isOutOfSpace means that the moves to the node cannot end as they are.
	isOutOfSpace bool
	// spareSlotCount estimates how many more slots fit on the node, after those that are moving to it.
	spareSlotCount float64
	// sizeSurplus is by how many slots of the mean size the node's slots exceed that size together. It is 0 outside an exchange.
	sizeSurplus float64
}

func (m *member) getDeficit() float64 { return m.target - float64(m.slotCount) }

func (m *member) countSlots(position, delta int) {
	m.slotCount += delta
	m.roleCounts[getRole(position)] += delta
}

// pool is the groups of one width in one region of one cell: the unit within which slots are assigned.
// Pools are independent of each other. Slots of different widths hold very different amounts of data,
// so a node gets its share of each.
type pool struct {
	m      *clustermap.Map
	cell   int
	region int
	width  int
	random *rand.Rand

	members      []*member
	machines     [][]*member // members, grouped by machine
	memberByNode []*member   // indexed by NodeIndex, and shared by the pools of one width

	groups           []uint32
	unassignedGroups []uint32 // the groups that have no holders yet
	// spreadsNewGroups divides unassignedGroups by weight, so that added nodes fill their deficit with slots that have data.
	spreadsNewGroups bool
	// isNodeFull is the test of markFullMembers, which also applies to a draining node.
	isNodeFull func(clustermap.NodeIndex) bool
	// isSilent is Change.IsSilent.
	isSilent map[clustermap.NodeIndex]bool
	// isAwaitingMerge has the groups in which no move may start.
	isAwaitingMerge map[uint32]bool
}

func buildPools(m *clustermap.Map) (pools []*pool) {
	for _, width := range m.ListWidths() {
		pools = append(pools, buildPoolsOfWidth(m, width)...)
	}
	return pools
}

func buildPoolsOfWidth(m *clustermap.Map, width int) []*pool {
	pools := make([]*pool, countCells(m)*clustermap.RegionCount)
	memberByNode := make([]*member, len(m.Nodes))
	for index := range pools {
		random := rand.New(rand.NewPCG(uint64(m.Epoch), uint64(index)))
		pools[index] = &pool{
			m: m, cell: index / clustermap.RegionCount, region: index % clustermap.RegionCount, width: width, random: random, memberByNode: memberByNode,
		}
	}
	for index, node := range m.Nodes {
		if node.State == clustermap.StateActive {
			pools[node.Cell*clustermap.RegionCount+node.Region].addMember(clustermap.NodeIndex(index))
		}
	}
	for index, group := range m.Groups {
		if group.GetWidth() != width {
			continue
		}
		for region := range clustermap.RegionCount {
			pools[group.Cell*clustermap.RegionCount+region].addGroup(uint32(index))
		}
	}
	for _, pool := range pools {
		pool.computeTargets()
	}
	return pools
}

func (p *pool) addMember(index clustermap.NodeIndex) {
	added := &member{node: index, machine: p.m.Nodes[index].Machine, weight: float64(p.m.Nodes[index].Weight), spareSlotCount: math.Inf(1)}
	added.isJoining = p.m.Nodes[index].IsJoining
	p.members = append(p.members, added)
	p.memberByNode[index] = added
	for machine, siblings := range p.machines {
		if siblings[0].machine == added.machine {
			p.machines[machine] = append(siblings, added)
			return
		}
	}
	p.machines = append(p.machines, []*member{added})
}

// getMember returns nil unless node is active and in the pool's cell.
func (p *pool) getMember(node clustermap.NodeIndex) *member {
	if p.isOnOtherSide(node) {
		return nil
	}
	return p.memberByNode[node]
}

// isOnOtherSide is true for a holder only in the split view of an exchange.
func (p *pool) isOnOtherSide(node clustermap.NodeIndex) bool { return p.m.Nodes[node].Cell != p.cell }

// getState returns the state of a holder with regard to the pool's groups.
func (p *pool) getState(node clustermap.NodeIndex) clustermap.NodeState {
	if state := p.m.Nodes[node].State; state != clustermap.StateActive || !p.isOnOtherSide(node) {
		return state
	}
	return clustermap.StateDraining
}

func (p *pool) addGroup(group uint32) {
	p.groups = append(p.groups, group)
	slots := p.getSlots(group)
	if slots[0].Node == clustermap.NoNode {
		p.unassignedGroups = append(p.unassignedGroups, group)
		return
	}
	for position, slot := range slots {
		if holder := p.getMember(slot.Node); holder != nil {
			holder.countSlots(position, 1)
			if created := p.m.Groups[group].Created; slot.Previous == clustermap.NoNode && (holder.firstCreated == 0 || created < holder.firstCreated) {
				holder.firstCreated = created
			}
		}
	}
}

// computeTargets divides the slots by weight. A machine holds at most one slot
// of each group, however heavy it is.
func (p *pool) computeTargets() {
	machineWeights := make([]float64, len(p.machines))
	for machine, members := range p.machines {
		machineWeights[machine] = sumMembers(members, func(m *member) float64 { return m.weight })
	}
	shares := computeShares(machineWeights, float64(len(p.groups)*p.width), float64(len(p.groups)))
	for machine, members := range p.machines {
		for _, member := range members {
			member.target = shares[machine] * member.weight / machineWeights[machine]
		}
	}
}

func sumMembers(members []*member, getValue func(*member) float64) (sum float64) {
	for _, member := range members {
		sum += getValue(member)
	}
	return sum
}

// getSlots returns the pool's slots of group, indexed by position.
func (p *pool) getSlots(group uint32) []clustermap.Slot {
	return p.m.Groups[group].GetSlotsInRegion(p.region)
}

func (p *pool) countRolePositions(role int) int {
	if role == fragmentRole {
		return p.width - clustermap.CandidateCount
	}
	return 1
}

func (p *pool) getRoleDeficit(m *member, role int) float64 {
	return m.target*float64(p.countRolePositions(role))/float64(p.width) - float64(m.roleCounts[role])
}

// assignSlot makes receiver the current holder. The node that has the data
// stays listed: the previous one if a move is in progress, else the current one.
func (p *pool) assignSlot(group uint32, position int, receiver *member) {
	slot := &p.getSlots(group)[position]
	if slot.Node != clustermap.NoNode && p.getMember(slot.Node) != nil {
		p.getMember(slot.Node).countSlots(position, -1)
	}
	hasData := p.m.Groups[group].Created != p.m.Epoch
	if hasData && (slot.Previous == clustermap.NoNode || slot.Previous == receiver.node || p.hasDownCandidateReceiver(*slot, position, clustermap.StateRemoved)) {
		slot.Previous = slot.Node
	}
	slot.Node = receiver.node
	receiver.countSlots(position, 1)
	if hasData {
		receiver.reserveSlot()
	}
}

// canReceive reports whether receiver has joined, and the holders of a group stay on distinct machines if it takes position.
func (p *pool) canReceive(slots []clustermap.Slot, position int, receiver *member) bool {
	if receiver.isJoining {
		return false
	}
	for index, slot := range slots {
		isMoving := slot.Previous != clustermap.NoNode
		if isMoving && p.m.Nodes[slot.Previous].Machine == receiver.machine {
			return false
		}
		// The new node of a move leaves the list when it is replaced.
		isReplaced := isMoving && index == position && !p.hasDownCandidateReceiver(slot, position, clustermap.StateRemoved)
		if !isReplaced && p.m.Nodes[slot.Node].Machine == receiver.machine {
			return false
		}
	}
	return true
}

// canStartVoluntaryMove reports whether position may leave a serving node now.
func (p *pool) canStartVoluntaryMove(group uint32, position int) bool {
	slots := p.getSlots(group)
	if slots[position].Previous != clustermap.NoNode || position < clustermap.CandidateCount && hasMove(slots[:clustermap.CandidateCount]) {
		return false
	}
	return p.canUseSpareMachine(group, position)
}

// canUseSpareMachine reports false if the group's spare machines are reserved for the slots of other, silent nodes.
func (p *pool) canUseSpareMachine(group uint32, position int) bool {
	return p.isSilent[p.getSlots(group)[position].Node] || !p.reservesSpareMachines(group)
}

func hasMove(slots []clustermap.Slot) bool {
	for _, slot := range slots {
		if slot.Previous != clustermap.NoNode {
			return true
		}
	}
	return false
}
