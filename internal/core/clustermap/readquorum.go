package clustermap

// IsReadQuorum reports whether slots include one of every set of candidates that satisfies the durability rule.
func (m *Map) IsReadQuorum(group uint32, slots SlotSet) bool {
	return m.IsWithinFaultBudget(group, m.GetCandidateSlots(group)&^slots)
}
