package clustermap

import (
	"iter"
	"math/bits"
	"slices"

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

// GetWidth returns the number of slots that group has in each region. It never changes. An ID can name a group of a
// newer map: the result is then UploadWidth, an estimate that must not decide anything about stored records.
func (m *Map) GetWidth(group uint32) int {
	if int(group) >= len(m.Groups) {
		return m.UploadWidth
	}
	return m.Groups[group].GetWidth()
}

// GetSlotRegion returns the region of a slot of group.
func (m *Map) GetSlotRegion(group uint32, slot int) int { return slot / m.GetWidth(group) }

// GetDataFragmentCount returns k, the number of fragments that decode a stripe of group.
func (m *Map) GetDataFragmentCount(group uint32) int { return CountDataFragments(m.GetWidth(group)) }

// CountDataFragments returns k for a stripe of width fragments per region.
// It leaves one machine of slack after the loss of a region plus two machines.
func CountDataFragments(width int) int { return 2*width - 3 }

// ComputeCodeRatio returns the coded bytes per video byte of a stripe of width, without heads and headers.
func ComputeCodeRatio(width int) float64 {
	return float64(RegionCount*width) / float64(CountDataFragments(width))
}

// ListWidths returns the distinct widths of the groups in ascending order.
func (m *Map) ListWidths() []int {
	var widths []int
	for index := range m.Groups {
		if width := m.Groups[index].GetWidth(); !slices.Contains(widths, width) {
			widths = append(widths, width)
		}
	}
	slices.Sort(widths)
	return widths
}

// GetRegionSlots returns the slots of group in region.
func (m *Map) GetRegionSlots(group uint32, region int) SlotSet {
	width := m.GetWidth(group)
	return (1<<width - 1) << (region * width)
}

// GetAllSlots returns the slots of group in every region.
func (m *Map) GetAllSlots(group uint32) SlotSet { return 1<<(RegionCount*m.GetWidth(group)) - 1 }

// GetCandidateSlots returns the first CandidateCount slots of group in every region.
func (m *Map) GetCandidateSlots(group uint32) SlotSet {
	return m.getLeadingSlots(group, CandidateCount)
}

// GetPrimarySlots returns the first PrimaryCount slots of group in every region.
func (m *Map) GetPrimarySlots(group uint32) SlotSet { return m.getLeadingSlots(group, PrimaryCount) }

func (m *Map) getLeadingSlots(group uint32, count int) SlotSet {
	width, leading := m.GetWidth(group), SlotSet(1)<<count-1
	return leading | leading<<width | leading<<(2*width)
}

// FindSlot returns the slot of group whose current holder is node. It returns
// false for a group or a node that the map does not have.
func (m *Map) FindSlot(group uint32, node NodeIndex) (slot int, ok bool) {
	if int(group) >= len(m.Groups) || !m.hasNode(node) {
		return 0, false
	}
	region := m.Nodes[node].Region
	slots := m.Groups[group].GetSlotsInRegion(region)
	for position, candidate := range slots {
		if candidate.Node == node {
			return region*len(slots) + position, true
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
	return durability.IsDurable(m.appendHolders(buffer[:0], group, slots), m.GetDataFragmentCount(group))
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
