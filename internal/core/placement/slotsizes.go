package placement

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// The planner counts slots, but an exchange mixes groups of very different sizes in one cell. Nodes report only their total bytes, and
// older groups are larger. So where a move of an exchange has a choice, a node with large slots gives an old one and takes a new one.

// Their product bounds how far sizes shift a node's count of slots, which the newer groups must even out.
const (
	maxSizePenalty = 0.5
	maxSizeSurplus = 4
)

// measureSizeSurpluses sets member.sizeSurplus in the pools of the active exchange.
func (p *pool) measureSizeSurpluses(storedBytes map[clustermap.NodeIndex]int64) {
	if exchange := p.m.GetActiveExchange(); exchange == nil || p.cell != exchange.Donor && p.cell != exchange.Receiver {
		return
	}
	filledCounts := make([]float64, len(p.m.Nodes))
	for index := range p.m.Groups {
		for _, slot := range p.getSlots(uint32(index)) {
			if slot.Previous != clustermap.NoNode {
				filledCounts[slot.Previous]++
			} else if slot.Node != clustermap.NoNode {
				filledCounts[slot.Node]++
			}
		}
	}
	reporters := slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return storedBytes[m.node] == 0 })
	slotsPerByte := sumMembers(reporters, func(m *member) float64 { return filledCounts[m.node] }) /
		sumMembers(reporters, func(m *member) float64 { return float64(storedBytes[m.node]) })
	for _, member := range reporters {
		member.sizeSurplus = float64(storedBytes[member.node])*slotsPerByte - filledCounts[member.node]
	}
}

// compareSlotSizes returns +1 if source should give receiver an old slot, -1 for a new one, and 0 for any.
func compareSlotSizes(source, receiver *member) int {
	return max(-1, min(1, int(source.sizeSurplus-receiver.sizeSurplus)))
}

// computeSizePenalty returns the need, in slots, that a receiver loses per slot of its sizeSurplus. It falls from the oldest
// group of the active exchange to the newest, and is 0 for any other.
func (p *pool) computeSizePenalty(group uint32) float64 {
	if exchange := p.m.GetActiveExchange(); exchange != nil {
		if rank, isFound := slices.BinarySearch(exchange.Groups, group); isFound {
			return maxSizePenalty * (1 - float64(rank)/float64(len(exchange.Groups)))
		}
	}
	return 0
}

func (m *member) getLimitedSizeSurplus() float64 {
	return max(-maxSizeSurplus, min(maxSizeSurplus, m.sizeSurplus))
}
