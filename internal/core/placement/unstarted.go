package placement

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// hasSilentRegion reports whether no node sends heartbeats in one of change.MassFailureRegions.
func hasSilentRegion(m *clustermap.Map, change Change) bool {
	isHeard := [clustermap.RegionCount]bool{}
	for index, node := range m.Nodes {
		isHeard[node.Region] = isHeard[node.Region] || node.State != clustermap.StateRemoved && !change.IsSilent[clustermap.NodeIndex(index)]
	}
	for region, name := range m.Regions {
		if !isHeard[region] && slices.Contains(change.MassFailureRegions, name) {
			return true
		}
	}
	return false
}

// reverseMovesToUnstartedNodes returns candidate slots to their running previous holders, as a mark-down of the receiver
// would. It is for the time without a region, in which a write needs every other candidate.
func (p *pool) reverseMovesToUnstartedNodes(current *clustermap.Map, isSilent map[clustermap.NodeIndex]bool) {
	for _, receiver := range p.members {
		if !isSilent[receiver.node] || !current.Nodes[receiver.node].IsUnregistered && !mayBeUnstarted(current, receiver.node) {
			continue
		}
		for _, group := range p.groups {
			for position, slot := range p.getSlots(group)[:clustermap.CandidateCount] {
				if slot.Node == receiver.node && p.memberByNode[slot.Previous] != nil && !isSilent[slot.Previous] &&
					!p.isNodeFull(slot.Previous) && canSynchronize(current, group, isSilent) {
					receiver.countSlots(position, -1)
					p.reverseMove(group, position)
				}
			}
		}
	}
}

// canSynchronize reports whether the candidates that run and are not moving are a read quorum. A node that takes a slot back
// counts only once it has pulled from one, whereas the unreversed slot would count as soon as its receiver starts.
func canSynchronize(m *clustermap.Map, group uint32, isSilent map[clustermap.NodeIndex]bool) bool {
	var missing clustermap.SlotSet
	for index := range m.GetCandidateSlots(group).All() {
		if slot := m.Groups[group].Slots[index]; isSilent[slot.Node] || slot.Previous != clustermap.NoNode {
			missing = missing.With(index)
		}
	}
	return m.IsWithinFaultBudget(group, missing)
}
