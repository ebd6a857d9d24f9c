package placement

import (
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// fillGroups assigns every slot of groups, which are new or have lost all their
// holders. The pool must have at least width machines with a node that has joined.
func (p *pool) fillGroups(groups []uint32) {
	if len(groups) == 0 {
		return
	}
	p.computeQuotas(len(groups))
	holders := make([]*member, 0, p.width)
	for index, group := range groups {
		holders = p.sampleHolders(holders[:0], len(groups)-index)
		p.orderHolders(holders)
		for position, holder := range holders {
			p.assignSlot(group, position, holder)
			holder.quota--
		}
	}
}

// needsOldMembersForNewGroups reports whether the nodes that join in this plan, or that it adds, are too few
// to hold most new groups by themselves. Uploads could then not fill them without filling the old nodes too.
func (p *pool) needsOldMembersForNewGroups(current *clustermap.Map) bool {
	if len(p.unassignedGroups) == 0 {
		return false
	}
	p.computeQuotas(len(p.unassignedGroups))
	oldQuota, hasAddedMember := 0, false
	for _, member := range p.members {
		if int(member.node) < len(current.Nodes) && !current.Nodes[member.node].IsJoining {
			oldQuota += member.quota
		} else if !member.isJoining {
			hasAddedMember = true
		}
	}
	return hasAddedMember && oldQuota > len(p.unassignedGroups)/2
}

// computeQuotas divides the slots of groupCount groups in proportion to the
// members' deficits, with at most groupCount slots per machine.
func (p *pool) computeQuotas(groupCount int) {
	// Members without a deficit share what the others cannot take.
	getDemand := func(m *member) float64 { return max(m.getDeficit(), m.target*1e-6) }
	if p.spreadsNewGroups {
		getDemand = func(m *member) float64 { return m.target }
	}
	var machines [][]*member
	var machineDemands []float64
	for _, members := range p.machines {
		if joined := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.isJoining }); len(joined) > 0 {
			machines, machineDemands = append(machines, joined), append(machineDemands, sumMembers(joined, getDemand))
		}
	}
	machineQuotas := apportionCount(machineDemands, groupCount*p.width, groupCount)
	for machine, members := range machines {
		demands := make([]float64, len(members))
		for index, member := range members {
			demands[index] = getDemand(member)
		}
		for index, quota := range apportionCount(demands, machineQuotas[machine], groupCount) {
			members[index].quota = quota
		}
	}
}

// sampleHolders draws width members by systematic sampling: it concatenates the
// quotas as intervals, in a random order of machines, and takes a member at
// every multiple of groupCount after a random offset.
//
// Invariant: the quotas sum to width*groupCount, and those of one machine to at
// most groupCount. So no machine is drawn twice, and a machine that is needed in
// every remaining group is always drawn, which preserves the invariant. Every
// quota is met exactly, with no backtracking.
func (p *pool) sampleHolders(holders []*member, groupCount int) []*member {
	shuffleItems(p, p.machines)
	distance := p.random.IntN(groupCount)
	for _, members := range p.machines {
		for _, member := range members {
			if distance -= member.quota; distance < 0 {
				holders = append(holders, member)
				distance += groupCount
			}
		}
	}
	return holders
}

// orderHolders gives each candidate position to the holder that needs it most:
// the one whose deficit in the positions up to that one is largest relative to
// its remaining quota. That balances owners, primaries and candidates.
func (p *pool) orderHolders(holders []*member) {
	shuffleItems(p, holders)
	for position := range clustermap.CandidateCount {
		best, bestNeed := position, math.Inf(-1)
		for index := position; index < len(holders); index++ {
			deficit := 0.0
			for role := range position + 1 {
				deficit += p.getRoleDeficit(holders[index], role)
			}
			if need := (deficit - 0.5) / float64(holders[index].quota); need > bestNeed {
				best, bestNeed = index, need
			}
		}
		holders[position], holders[best] = holders[best], holders[position]
	}
}

func shuffleItems[T any](p *pool, values []T) {
	p.random.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
}
