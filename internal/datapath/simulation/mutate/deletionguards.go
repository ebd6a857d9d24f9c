package main

// listDeletionGuards returns the guards of the stale marks and the lookups.
func listDeletionGuards() []guard {
	const statePath, quorumPath = "internal/datapath/freshness/state.go", "internal/datapath/deletion/quorum.go"
	return []guard{
		{
			"lookup: a gap discards earlier evidence", statePath,
			"state.evidence = evidenceTable{}", "",
			"TestLookupBeforeASecondCutIsNoEvidence",
		},
		{
			"lookup: one that was sent before a gap is no evidence", statePath,
			"evidence.Generation != state.generation", "false",
			"TestLookupSentBeforeAGapIsNoEvidence",
		},
		{
			"lookup: it expires at a late gateway", statePath,
			"SentAt) <= LookupValidity", "SentAt) <= time.Minute",
			"TestLookupOfALateGatewayExpires",
		},
		{
			"lookup: a paused holder marks its responses stale", "internal/datapath/rebuild/resolver.go",
			"err == nil && !wasBehind", "err == nil",
			"TestPausedHolderMarksItsResponsesStale",
		},
		{
			"lookup: a gateway inherits the mark of its source", "internal/datapath/fetch/verify.go",
			"(response.Freshness,", "(wire.FreshnessCurrent,",
			"TestGatewayInheritsTheMarkOfItsSource",
		},
		{
			"lookup: a rebuild inherits the marks of its shards", "internal/datapath/fetch/shards.go",
			"results[index].Freshness", "wire.FreshnessVisible",
			"TestEveryOperationNeedsALookupAfterAGap",
		},
		{
			"lookup: a round that began before a gap leaves records stale", statePath,
			"state.roundGenerations[group] = generation", "state.roundGenerations[group] = state.generation",
			"TestTombstoneRoundThatBeganBeforeAGapLeavesRecordsStale",
		},
		{
			"lookup: a candidate that is replaced during a round does not count", "internal/datapath/repair/sync.go",
			"compared.Count > answer.summary.Tombstones.Count", "true",
			"TestCandidateThatIsReplacedDuringARoundDoesNotCount",
		},
		{
			"registration: only the registered disks are a node's first", "internal/datapath/localstore/registration.go",
			"diskID == self.DiskID", "self.DiskID != 0",
			"TestReplacedNodesOfNewGroupDoNotPassForNew",
		},
		{
			"registration: it does not cover slots that were moving before it", "internal/datapath/localstore/registration.go",
			"group, !isUnmoved)", "group, false)",
			"TestLateRegistrationCoversOnlyNewGroupsOfItsDisks",
		},
		{
			"registration: an acknowledgement needs it", "internal/core/clustermap/identity.go",
			"case entry.IsJoining || ", "case ",
			"TestUnregisteredNodeAcknowledgesNoRecord",
		},
		{
			"a former process does not pass the disk sequence of its replacement", "internal/datapath/localstore/sequences.go",
			"if !table.hasAdvanced.Load() {", "if true {",
			"TestFormerProcessThatRegainsItsAddressCatchesUpBeforeItCounts",
		},
		{
			"a former process acknowledges nothing for another cell", "internal/transport/peer/verification.go",
			"if view.Nodes[view.Self].HasIdentity() || !isQuorumMethod(request.Method) {", "if true {",
			"TestFormerProcessAcknowledgesNoWriteOfAnotherCell",
		},
		{
			"a superseded process acknowledges nothing for its own region", "internal/transport/peer/verification.go",
			"if network.verifier.isSuperseded.Load() {", "if false {",
			"TestFormerProcessAcknowledgesNoWriteOfItsOutdatedRegion",
		},
		{
			"a former process is behind once its pulls are refused", "internal/datapath/deletion/confirm.go",
			"if state.wasRefused {", "if false {",
			"TestRefusedProcessServesNoDeletedVideo",
		},
		{
			"a refused node adopts only the time of a sender's confirmation", "internal/datapath/deletion/confirm.go",
			"sentAt.Add(-time.Duration(pulled.UnconfirmedMillis) * time.Millisecond)", "sentAt",
			"TestRefusedNodesDoNotConfirmEachOther",
		},
		{
			"a refused node adopts no coverage from a short log", "internal/datapath/deletion/refusal.go",
			"!cursor.completeSince.After(ownConfirmedAt) && ", "",
			"TestUndialableNodeIsNotConfirmedByRestartedSenders",
		},
		{
			"refused pulls fail the health check", "internal/datapath/deletion/refusal.go",
			"tracked.RecordRefusal(time.Now())", "tracked.RecordBacklog(time.Now())",
			"TestUndialableNodeFailsHealthCheckUntilAdmitted",
		},
		{
			"lookup: only synced candidates count", quorumPath,
			"summary.IsSynced && answer.IsSynced", "true",
			"TestLookupCountsOnlySyncedCandidates",
		},
		{
			"lookup: a quorum needs the current slot list", "internal/datapath/localstore/lookup.go",
			"local.checkGroupVersion(id.GetGroup(), epoch), ", "",
			"TestLookupNeedsTheCurrentSlotList",
		},
		{
			"lookup: only pings make a candidate unreachable", quorumPath,
			"getHealth(candidate.node) != health.Down", "false",
			"TestLookupTimeoutPermitsNoRead",
		},
		{
			"lookup: no stale cache is served beyond the fault budget", "internal/datapath/deletion/lookup.go",
			" && lookups.CheckRecords(ctx, id) == nil", "",
			"TestDeletionReachesCachesWhileEveryHolderStaysDown",
		},
		{
			"lookup: one without a quorum clears no mark", "internal/datapath/deletion/lookup.go",
			"freshness.ScopeReachable", "freshness.ScopeQuorum",
			"TestExceptionsPermitReadsAndClearNoMark",
		},
		{
			"lookup: an isolated gateway asks its region", "internal/datapath/deletion/quorumcall.go",
			"return !view.IsResponsive(node)", "return true",
			"TestLaterIsolationServesNoVideoDeletedBeforeAGap",
		},
		{
			"lookup: a busy node counts as alive", "internal/datapath/deletion/describe.go",
			"return state < health.Unresponsive || state ==", "return false && state ==",
			"TestOverloadCausesNoGap",
		},
	}
}
