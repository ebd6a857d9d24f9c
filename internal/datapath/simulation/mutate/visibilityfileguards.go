package main

// listVisibilityFileGuards returns the guards of the stored records, which the model of the register assumes.
func listVisibilityFileGuards() []guard {
	return []guard{
		{
			"visibility files: LostFileWithdrawsSync", "internal/datapath/visibilitystore/persist.go",
			"store.Local.HandleLoss(nil)", "_ = err",
			"TestCandidateWithOutdatedVisibilityFileCatchesUpBeforeItCounts",
		},
		{
			"visibility files: SyncFollowsSave", "internal/datapath/repair/sync.go",
			"pulledGroups = slices.DeleteFunc(pulledGroups, isUnsynced)", "_ = pulledGroups",
			"TestCandidateIsSyncedOnlyOnceItHasSavedItsVisibilityRecords",
		},
		{
			"visibility files: a record stays until every candidate has its tombstone", "internal/datapath/visibilitystore/expiry.go",
			"storedSlots[index] == view.GetCandidateSlots(id.GetGroup())", "storedSlots[index] != 0",
			"TestRecordIsRemovedOnceEveryCandidateHasItsTombstone",
		},
	}
}
