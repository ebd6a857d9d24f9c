package main

// The descriptions have the names of the guards in spec/deletion/register and spec/deletion/hiding, where those have one.

const (
	visibilityChangePath = "internal/core/visibility/change.go"
	visibilityClocksPath = "internal/core/visibility/clocks.go"
	visibilityRecordPath = "internal/core/visibility/record.go"
	coordinatorPath      = "internal/datapath/visibilitystore/change.go"
	voterPath            = "internal/datapath/visibilitystore/vote.go"
)

func listRegisterGuards() []guard {
	return []guard{
		{
			"visibility: PrepareStoresPromise", voterPath,
			"hidden = store.mergeRecordLocked(record, hidden)", "if record.AcceptedBallot != 0 { hidden = store.mergeRecordLocked(record, hidden) }",
			"TestRestoreBetweenPhasesOfExpiryWins",
		},
		{
			"visibility: PrepareNeedsHigherBallot", visibilityRecordPath,
			"ballot > record.PromisedBallot", "ballot >= record.PromisedBallot",
			"TestRestoreBetweenPhasesOfExpiryWins",
		},
		{
			"visibility: AcceptChecksPromise", visibilityRecordPath,
			"ballot >= record.PromisedBallot", "true",
			"TestRestoreBetweenPhasesOfExpiryWins",
		},
		{
			"visibility: PrepareNeedsDurableSet", coordinatorPath,
			"AreReplicasDurable, // Guard: PrepareNeedsDurableSet.", "IsReadQuorum,",
			"TestChangeNeedsVotesOfDurableSet",
		},
		{
			"visibility: AcceptNeedsDurableSet", coordinatorPath,
			"AreReplicasDurable, // Guard: AcceptNeedsDurableSet.", "IsReadQuorum,",
			"TestChangeNeedsVotesOfDurableSet",
		},
		{
			"visibility: VoteFollowsFsync", voterPath,
			"saveErr = store.SaveRecords(ctx)", "_ = store.SaveRecords(ctx)",
			"TestChangeNeedsVotesOfDurableSet",
		},
		{
			"visibility: UnchangedValueIsWritten", coordinatorPath,
			"preparedVideos, proposals = append(", "if !value.IsHidden() && !prepared.record.IsHidden() { continue }; preparedVideos, proposals = append(",
			"TestRepeatedRestoreWritesValueOfFailedOne",
		},
		{
			"visibility: ChangeKeepsOtherField", visibilityChangePath,
			"next.DeletedAtUnixMillis, next.RetainedUntilUnixMillis = 0, 0", "next = Value{DeletionBallot: ballot}",
			"TestBlockAndDeletionAreIndependent",
		},
		{
			"visibility: ExpiredValueIsFinal", visibilityChangePath,
			"if current.IsExpired {", "if current.IsExpired = false; false {",
			"TestRestoreLosesToExpiryWithoutTombstone",
		},
		{
			"visibility: ExpiryRechecksDeadline", visibilityChangePath,
			" && prepared.GetDueUnixMillis() <= clocks.AgreedUnixMillis", "",
			"TestExpiryOfFirstDeletionSparesSecondOne",
		},
		{
			"visibility: ExpiryIgnoresBlock", visibilityChangePath,
			"next.IsExpired = current.IsDeleted()", "next.IsExpired = !current.IsBlocked && current.IsDeleted()",
			"TestBlockAndDeletionAreIndependent",
		},
		{
			"visibility: TombstoneFollowsAccept", coordinatorPath,
			"if !current.recordPhase(", "if !current.Record.IsExpired && !current.recordPhase(",
			"TestRestoreBetweenPhasesOfExpiryWins",
		},
		{
			"visibility: TombstoneNeedsOwnVotes", "internal/datapath/visibilitystore/store.go",
			"hidden = store.mergeRecordLocked(record, hidden)", "if hidden = store.mergeRecordLocked(record, hidden); record.IsExpired { go store.Local.PutTombstones([]videoid.ID{record.ID}) }",
			"TestExpiredValueWithoutVotesErasesNothing",
		},
		{
			"visibility: TombstoneRefusesVotes", voterPath,
			"if store.Local.HasTombstone(id) {", "if false {",
			"TestNoRestoreSucceedsAfterPurge",
		},
		{
			"visibility: PurgeCountsOnlySynced", "internal/datapath/localstore/write.go",
			"response.Statuses[index] = wire.StatusNotReady", "_ = index",
			"TestPurgeCountsNoCandidateThatIsCatchingUp",
		},
		{
			"visibility: RecordIsNeverEvicted", "internal/datapath/visibilitystore/expiry.go",
			"if store.Local.HasTombstone(id) {", "if !store.GetRecord(id).IsHidden() { store.table.removeRecord(id) } else if store.Local.HasTombstone(id) {",
			"TestLastWitnessOfRestoreOutranksOlderDeletion",
		},
		{
			"visibility: UnsyncedDoesNotVote", voterPath,
			"!groups.IsReady(id.GetGroup()) || !groups.IsSynced(id.GetGroup())", "groups == nil",
			"TestLastWitnessOfRestoreOutranksOlderDeletion",
		},
		{
			"visibility: RoundPullsRecords", "internal/datapath/repair/summary.go",
			"errs[index] = repairer.Visibility.PullRecords(", "_ = repairer.Visibility.PullRecords(",
			"TestLastWitnessOfRestoreOutranksOlderDeletion",
		},
		{
			"visibility: PullCopiesPromise", "internal/datapath/visibilitystore/pull.go",
			"store.mergeRecords(response.Records)", `store.mergeRecords(func() (accepted []visibility.Record) {
				for _, record := range response.Records {
					if record.AcceptedBallot != 0 {
						accepted = append(accepted, record)
					}
				}
				return accepted
			}())`,
			"TestNewCandidateKeepsPromiseOfItsPredecessor",
		},
		{
			"visibility: VoteChecksGroupVersion", voterPath,
			"return store.Local.CheckVersion(id, epoch)", "return nil",
			"TestCoordinatorWithOldMapGetsNoVotes",
		},
		{
			"visibility: PullAfterLossAwaitsTimeout", "internal/datapath/visibilitystore/gate.go",
			" || startedAt.Before(gate.opensAt)", "",
			"TestRestartedCandidateVotesOnlyAfterTimeoutOfRunningPhases",
		},
		{
			"visibility: TimeoutFollowsLastVote", coordinatorPath,
			"elapsed >= requestTimeout {", "false {",
			"TestSuspendedCoordinatorCountsNoOldVotes",
		},
		{
			"visibility: DeleteHasPrecondition", visibilityChangePath,
			"if change.HasPrecondition &&", "if change.HasPrecondition && change.Operation != Delete &&",
			"TestLateRequestUndoesNoLaterOne",
		},
		{
			"visibility: RestoreHasPrecondition", visibilityChangePath,
			"if change.HasPrecondition &&", "if change.HasPrecondition && change.Operation != Restore &&",
			"TestLateRequestUndoesNoLaterOne",
		},
		{
			"visibility: UnchangedFieldGetsBallot", visibilityChangePath,
			"return next, nil", "if !isChanged && !next.IsExpired { return current, nil }; return next, nil",
			"TestLateRequestUndoesNoLaterOne",
		},
		{
			"visibility: SupersededFieldGetsBallot", visibilityChangePath,
			"return next, nil", "if change.HasPrecondition && fieldBallot > change.ReadBallot { return current, nil }; return next, nil",
			"TestLateRequestUndoesNoLaterOne",
		},
		{
			"visibility: PreconditionIsPerField", visibilityChangePath,
			"fieldBallot > change.ReadBallot", "max(fieldBallot, prepared.AcceptedBallot) > change.ReadBallot",
			"TestPreconditionIgnoresOtherFieldAndPromises",
		},
		{
			"visibility: PreconditionIsAcceptedBallot", voterPath,
			"store.GetRecord(id).GetAccepted()", "new(visibility.NewProposal(id, store.GetRecord(id).PromisedBallot, store.GetRecord(id).Value))",
			"TestPreconditionIgnoresOtherFieldAndPromises",
		},
		{
			"visibility: RetentionStartsAtLatestClock", visibilityClocksPath,
			"max(clocks.LatestUnixMillis, medians[region])", "medians[region]",
			"TestWrongClocksOfOneRegionEndNoRetentionEarly",
		},
		{
			"visibility: ExpiryNeedsTwoRegions", visibilityClocksPath,
			"medians[len(medians)-2]", "medians[len(medians)-1]",
			"TestWrongClocksOfOneRegionEndNoRetentionEarly",
		},
		{
			"visibility: RoundWithoutQuorumSuspends", "internal/datapath/repair/sync.go",
			"repairer.Visibility.SuspendExpiries(group)", "_ = group",
			"TestLostRestoreCanBeRepeatedWithinOneRetention",
		},
		{
			"visibility: PullCopiesSuspension", "internal/datapath/visibilitystore/pull.go",
			"return &wire.PulledVisibility{", "for index := range records { records[index].SuspendedUntilUnixMillis = 0 }; return &wire.PulledVisibility{",
			"TestLostRestoreCanBeRepeatedWithinOneRetention",
		},
		{
			"visibility: PrepareReturnsSuspension", visibilityRecordPath,
			"max(record.RetainedUntilUnixMillis, record.SuspendedUntilUnixMillis)", "record.RetainedUntilUnixMillis",
			"TestLostRestoreCanBeRepeatedWithinOneRetention",
		},
	}
}

func listHidingGuards() []guard {
	const recordsPath, tablePath = "internal/datapath/deletion/records.go", "internal/datapath/freshness/records.go"
	return []guard{
		{
			"visibility: HidingNeedsFinalizedUpgrade", coordinatorPath,
			"if !store.Network.GetView().AllowsFormat(clustermap.FormatVersion4) {", "if false {",
			"TestChangeNeedsFinalizedUpgrade",
		},
		{
			"visibility: AnnouncementIsNoDeletion", "internal/datapath/deletion/log.go",
			"if entry.record == nil { // Guard", "if true { // Guard",
			"TestEveryNodeFollowsRepeatedBlocks",
		},
		{
			"visibility: LogKeyHasBallot", "internal/datapath/deletion/log.go",
			"recordKey{record.ID, record.AcceptedBallot}", "recordKey{record.ID, 0}",
			"TestEveryNodeFollowsRepeatedBlocks",
		},
		{
			"visibility: HidingEvictsCache", recordsPath,
			"feed.Purge(record.ID)", "_ = record",
			"TestEveryNodeFollowsRepeatedBlocks",
		},
		{
			"visibility: RefusalNeedsRecentLookup", tablePath,
			"arrivedAt.Sub(record.lookupSentAt) > LookupValidity", "record.lookupSentAt.IsZero()",
			"TestEveryNodeFollowsRepeatedBlocks",
		},
		{
			"visibility: HiddenResponseIsStale", "internal/datapath/localstore/freshness.go",
			"case local.getVisibility(id).IsHidden():", "case false:",
			"TestBlockHoldsWithoutAnnouncement",
		},
		{
			"visibility: HolderAnswersNoDeletion", "internal/datapath/localstore/lookup.go",
			"status := wire.GetStatus(local.checkNoTombstone(id, origin.Epoch))",
			"status := wire.GetStatus(local.checkNoTombstone(id, origin.Epoch)); if record.IsHidden() { status = wire.StatusDeleted }",
			"TestHiddenVideosAreRepairedDemotedAndMoved",
		},
		{
			"visibility: a candidate's replica is stale if its video may be hidden", "internal/datapath/rebuild/candidate.go",
			"if resolver.Local.MayBeHidden(request.Range.ID) {", "if false {",
			"TestBlockHoldsWithoutAnnouncement",
		},
		{
			"visibility: a relay returns the records", "internal/datapath/deletion/relay.go",
			"records[record.ID] = record", "_ = record",
			"TestRecordsFollowTheirGroupIntoAnotherCell",
		},
		{
			"visibility: FragmentsAloneAreStale", "internal/datapath/fetch/shards.go",
			"if !machine.shards.isVisible &&", "if false &&",
			"TestFragmentsOfOtherHoldersAloneNeedLookup",
		},
		{
			"visibility: CandidateStoresAnnouncement", recordsPath,
			"feed.storeRecords(newRecords) // Guard", "// Guard",
			"TestIsolatedRegionRefusesAnnouncedBlock",
		},
		{
			"visibility: IsolationReadsRegionRecords", "internal/datapath/deletion/quorum.go",
			"if answer.Visibility != nil {", "if answer.Visibility != nil && !read.isRegional {",
			"TestIsolatedRegionRefusesAnnouncedBlock",
		},
		{
			"visibility: EvidenceOutranksHiding", "internal/datapath/freshness/state.go",
			"record.lookupSentAt = evidence.SentAt", "record.hiddenErr = nil",
			"TestLookupThatMissesAnnouncedBlockIsNoEvidence",
		},
		{
			"visibility: GatewayKeepsHighestBallot", tablePath,
			"record.AcceptedBallot <= state", "record.AcceptedBallot == state",
			"TestOlderRecordReplacesNoNewerOne",
		},
		{
			"visibility: TableKeepsLoggedRecord", "internal/datapath/deletion/log.go",
			"state.PinRecord(record.ID)", "",
			"TestGatewayKeepsRecordsOfItsLog",
		},
		{
			"visibility: NewCandidateMergesLog", "internal/datapath/datapath.go",
			"node.feed.StoreLoggedRecords()", "",
			"TestNewCandidateStoresRecordsOfItsLog",
		},
		{
			"visibility: HistoryHasRecords", "internal/datapath/deletion/history.go",
			"feed.applyHistoryRecords(received.Hidden)", "",
			"TestHistoryOfRestartedNodeHasBlocks",
		},
	}
}
