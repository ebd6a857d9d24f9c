package clustermap

import (
	"iter"
	"math/bits"

	"github.com/coralreel/coralreel/internal/core/durability"
)

// SlotSet is a set of slots of one group: bit i is slot i.
type SlotSet uint64

// Has reports whether slot is in the set.
func (s SlotSet) Has(slot int) bool { return s&(1<<slot) != 0 }

// With returns the set with slot added.
func (s SlotSet) With(slot int) SlotSet { return s | 1<<slot }

// Without returns the set with slot removed.
func (s SlotSet) Without(slot int) SlotSet { return s &^ (1 << slot) }

// Count returns the number of slots in the set.
func (s SlotSet) Count() int { return bits.OnesCount64(uint64(s)) }

// All iterates over the slots in ascending order.
func (s SlotSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := uint64(s); remaining != 0; remaining &= remaining - 1 {
			if !yield(bits.TrailingZeros64(remaining)) {
				return
			}
		}
	}
}

// GetDataFragmentCount returns k, the number of fragments that decode a stripe.
// It leaves one machine of slack after the loss of a region plus two machines.
func (m *Map) GetDataFragmentCount() int { return 2*m.Width - 3 }

// GetRegionSlots returns the slots of region.
func (m *Map) GetRegionSlots(region int) SlotSet {
	return (1<<m.Width - 1) << (region * m.Width)
}

// GetAllSlots returns the slots of every region.
func (m *Map) GetAllSlots() SlotSet { return m.getLeadingSlots(m.Width) }

// GetCandidateSlots returns the first CandidateCount slots of every region.
func (m *Map) GetCandidateSlots() SlotSet { return m.getLeadingSlots(CandidateCount) }

// GetPrimarySlots returns the first PrimaryCount slots of every region.
func (m *Map) GetPrimarySlots() SlotSet { return m.getLeadingSlots(PrimaryCount) }

func (m *Map) getLeadingSlots(count int) SlotSet {
	var slots SlotSet
	for region := range RegionCount {
		slots |= (1<<count - 1) << (region * m.Width)
	}
	return slots
}

// FindSlot returns the slot of group whose current holder is node. It returns
// false for a group or a node that the map does not have.
func (m *Map) FindSlot(group uint32, node NodeIndex) (slot int, ok bool) {
	if int(group) >= len(m.Groups) || !m.hasNode(node) {
		return 0, false
	}
	start := m.Nodes[node].Region * m.Width
	for position, candidate := range m.Groups[group].Slots[start : start+m.Width] {
		if candidate.Node == node {
			return start + position, true
		}
	}
	return 0, false
}

func (m *Map) hasNode(node NodeIndex) bool { return node >= 0 && int(node) < len(m.Nodes) }

// AreReplicasDurable reports whether a replica or a commit marker on the current node of
// each of slots satisfies the durability rule.
func (m *Map) AreReplicasDurable(group uint32, slots SlotSet) bool {
	var buffer [RegionCount * MaxWidth]durability.Holder
	holders := m.appendHolders(buffer[:0], group, slots)
	for index := range holders {
		holders[index].Fragment = 0
	}
	return durability.IsDurable(holders, 1)
}

// IsStripeDurable reports whether fragment i on the current node of each slot i
// in slots satisfies the durability rule.
func (m *Map) IsStripeDurable(group uint32, slots SlotSet) bool {
	var buffer [RegionCount * MaxWidth]durability.Holder
	return durability.IsDurable(m.appendHolders(buffer[:0], group, slots), m.GetDataFragmentCount())
}

// IsWithinFaultBudget reports whether one region plus two machines cover the
// current nodes of the missing slots.
func (m *Map) IsWithinFaultBudget(group uint32, missing SlotSet) bool {
	var buffer [RegionCount * MaxWidth]durability.Holder
	return durability.IsWithinFaultBudget(m.appendHolders(buffer[:0], group, missing))
}

// appendHolders ignores bits of slots beyond the group's last slot.
func (m *Map) appendHolders(holders []durability.Holder, group uint32, slots SlotSet) []durability.Holder {
	for index, slot := range m.Groups[group].Slots {
		if slots.Has(index) {
			node := &m.Nodes[slot.Node]
			holders = append(holders, durability.Holder{Region: node.Region, Machine: node.Machine, Fragment: index})
		}
	}
	return holders
}
