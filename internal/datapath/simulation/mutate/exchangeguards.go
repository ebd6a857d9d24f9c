package main

// listExchangeGuards returns the guards of spec/cells, apart from the starting node's own.
func listExchangeGuards() []guard {
	const path, mergePath = "internal/core/placement/exchange.go", "internal/core/placement/merge.go"
	return []guard{
		{
			"exchange: a merge raises the version of each departing group", path,
			"next.Groups[group].RaiseVersion(next.Epoch, 0)", "_ = group",
			"TestDonorWithMergedMapStopsHolderWithEarlierOne",
		},
		{
			"exchange: no slot moves until the donor has persisted the merge", path,
			"!m.AreReplicasDurable(group, informed)", "false",
			"TestNoSlotLeavesDonorThatMissedTheMerge",
		},
		{
			"exchange: the merge of a drained cell raises the versions of its groups", mergePath,
			"after.Cell != before.Cell {\n\t\t\tafter.RaiseVersion", "after.Cell != before.Cell && false {\n\t\t\tafter.RaiseVersion",
			"TestNoSlotLeavesDrainedCellThatMissedTheMerge",
		},
		{
			"exchange: no slot leaves a drained cell until that has persisted its merge", mergePath,
			"isWaiting[group] = true", "_ = group",
			"TestNoSlotLeavesDrainedCellThatMissedTheMerge",
		},
		{
			"exchange: a cell splits only after the last move between its sides", path,
			"slotCount := CountCrossingSlots(current); slotCount > 0", "slotCount := CountCrossingSlots(current); false",
			"TestCanceledExchangeReturnsItsGroupWithItsDeletions",
		},
	}
}
