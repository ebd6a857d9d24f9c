package main

// guard is one check in the production code, the edit that removes it, and a test that depends on it.
type guard struct {
	description           string
	path                  string
	original, replacement string
	test                  string
}

func listGuards() []guard {
	return []guard{
		{
			"an upload is acknowledged only when durable", "internal/datapath/upload/transfer.go",
			"return transfer.checkNotFailed()", "return nil",
			"TestUploadOnFourReplicasIsRefused",
		},
		{
			"a timely upload is not aborted after a disconnect", "internal/datapath/upload/transfer.go",
			"return transfer.makeDurable(ctx, request)", "return cmp.Or(transfer.makeDurable(ctx, request), ctx.Err())",
			"TestUploadOfDisconnectedClientIsKept",
		},
		{
			"an import counts no commit marker as a replica", "internal/datapath/upload/transfer.go",
			"acceptsMarker: !transfer.isImport", "acceptsMarker: true",
			"TestImportCountsNoMarkerOfLostStripe",
		},
		{
			"an acknowledgement needs the caller's slot version", "internal/datapath/localstore/store.go",
			"return local.checkGroupVersion(id.GetGroup(), epoch)", "return nil",
			"TestGatewayWithOldMapGetsNoAcknowledgement",
		},
		{
			"a commit needs a durable stripe", "internal/datapath/tiering/demotion/encode.go",
			"coordinator.failVideo(video, view.GetAllSlots(video.id.GetGroup()), wire.ErrStripeNotDurable)", "_, _ = video, view",
			"TestIncompleteStripeIsNotCommitted",
		},
		{
			"a release needs a durable commit marker", "internal/datapath/tiering/demotion/demote.go",
			"!view.AreReplicasDurable(video.id.GetGroup(), video.markers)", "false",
			"TestPolicyKeepsReplicasUntilCommitMarkerIsDurable",
		},
		{
			"a release needs the holder's own commit marker", "internal/datapath/localstore/drop.go",
			"case !entry.IsCommitted:", "case false:",
			"TestHolderThatLostItsCommitMarkerKeepsReplica",
		},
		{
			"a release needs a durable stripe", "internal/datapath/localstore/drop.go",
			"case !view.IsStripeDurable(group, verified.Slots&view.GetAllSlots(group)):", "case false:",
			"TestReplicasStayWhileStripeIsCorrupt",
		},
		{
			"a release counts verified fragments only", "internal/datapath/localstore/inspect.go",
			"if request.VerifyFragments {", "if false {",
			"TestReplicasStayWhileStripeIsCorrupt",
		},
		{
			"a release needs an unchanged slot version", "internal/datapath/localstore/drop.go",
			"case !view.IsUnchangedSince(group, epoch):", "case false:",
			"TestReleaseUnderOldSlotListDropsNothing",
		},
		{
			"a slow verification counts only fragments that remain", "internal/datapath/tiering/demotion/renew.go",
			"locations.Fragments &= present.Fragments", "_ = present",
			"TestFragmentsLostDuringSlowVerificationDoNotCount",
		},
		{
			"a release needs a fresh lease", "internal/datapath/localstore/drop.go",
			"if !local.leases.isValid(lease) {", "if false {",
			"TestReleaseUnderExpiredLeaseDropsNothing",
		},
		{
			"a handoff drops a fragment only after its acknowledgement", "internal/datapath/repair/handoff_rules.go",
			"isAcknowledged || target.Fragments != 0", "true",
			"TestFragmentStaysUntilNewHolderAcknowledges",
		},
		{
			"a handoff waits while the new holder has another slot's fragment", "internal/datapath/repair/handoff_rules.go",
			"target.MisplacedFragments == 0", "true",
			"TestHandoffWaitsWhileNewHolderHasAnotherFragment",
		},
		{
			"a handoff waits until the new holder serves the group", "internal/datapath/repair/handoff.go",
			"return summary.IsSynced }", "return true }",
			"TestHandoffWaitsUntilNewHolderServes",
		},
		{
			"a handoff drops only under the acknowledgement's slot version", "internal/datapath/localstore/drop.go",
			"if !view.IsUnchangedSince(group, epoch) {", "if false {",
			"TestFragmentSurvivesSlotMovingBackJustBeforeDrop",
		},
		{
			"a node acknowledges nothing that a drop in progress removes", "internal/datapath/localstore/drop.go",
			"local.drops.beginDrop(view, keys)", "local.drops.beginDrop(view, nil)",
			"TestBlockedDropDelaysNoMapAndLosesNoFragment",
		},
		{
			"a handoff needs a fresh lease", "internal/datapath/localstore/drop.go",
			"if !local.leases.isValid(handoffLease) {", "if false {",
			"TestHandoffSuspendedJustBeforeDropDropsNothing",
		},
		{
			"a handoff drops a replica only when the primary that it stands for has one", "internal/datapath/repair/handoff_rules.go",
			" && required&^stored == 0", "",
			"TestReplicaStaysWhileItStandsInForPrimaryOfAnotherRegion",
		},
		{
			"a handoff drops a replica only when the other replicas are durable", "internal/datapath/repair/handoff_rules.go",
			"clusterMap.AreReplicasDurable(group, stored) && required&^stored == 0", "stored != 0",
			"TestThirdReplicasStayUntilPrimariesAreDurable",
		},
		{
			"a handoff drops a commit marker or a tombstone only when the candidates are durable", "internal/datapath/repair/handoff.go",
			"view.AreReplicasDurable(handoff.group, stored[index])", "stored[index] != 0",
			"TestTombstoneStaysUntilCandidatesAreDurable",
		},
		{
			"a fragment holder drops a tombstone only when every candidate has it", "internal/datapath/repair/tombstones.go",
			"stored[index] == view.GetCandidateSlots(group)", "stored[index] != 0",
			"TestFragmentHolderKeepsTombstoneUntilEveryCandidateHasIt",
		},
		{
			"a fragment holder asks for the tombstones of its surplus fragments", "internal/datapath/repair/tombstones.go",
			"tombstones, difference.Surplus,", "tombstones, difference.Missing,",
			"TestCatchUpComparesTombstoneThatFirstSourceReceivesLate",
		},
		{
			"a fragment holder counts only the tombstones that it has compared", "internal/datapath/repair/tombstones.go",
			"return earlier, err", "return later, err",
			"TestCatchUpComparesTombstoneThatFirstSourceReceivesLate",
		},
		{
			"a delete is acknowledged only when durable", "internal/datapath/deletion/deleter.go",
			"view.AreReplicasDurable(id.GetGroup(), stored)", "stored != 0",
			"TestDeleteInIsolatedRegionIsRefused",
		},
		{
			"a restarted node serves only after a tombstone quorum", "internal/datapath/localstore/read.go",
			"if err == nil && !isReady {", "if err == nil && !isReady && false {",
			"TestNodeRestartedInIsolatedRegionServesNothing",
		},
		{
			"only a synced candidate counts toward that quorum", "internal/datapath/repair/sync.go",
			"return summary.IsSynced", "return summary != wire.Summary{}",
			"TestReplacedNodesDoNotCountTowardTombstoneQuorum",
		},
		{
			"a replaced previous holder does not count toward that quorum", "internal/datapath/repair/sync.go",
			"isComplete(previous)", "holders.Previous != clustermap.NoNode",
			"TestReplacedPreviousHolderDoesNotCountTowardQuorum",
		},
		{
			"an absent volume may hide a tombstone from that quorum", "internal/datapath/localstore/inventory.go",
			"!hasFailedVolume || ", "!hasFailedVolume || true || ",
			"TestNodesWithAbsentVolumesFormNoQuorum",
		},
		{
			"a delete that no node can write evicts nothing", "internal/datapath/localstore/write.go",
			"local.writeTombstones(request.IDs)", "local.PutTombstones(request.IDs)",
			"TestDeleteThatNoNodeCanWriteKeepsVideoReadable",
		},
		{
			"a quorum under a slot list known to be outdated does not count", "internal/datapath/repair/sync.go",
			" && !current.isStale[group] && !checked.isStale[group]", "",
			"TestQuorumUnderOldSlotListIsRejected",
		},
		{
			"a starting node asks its whole cell for a newer slot list before its quorum", "internal/datapath/repair/sync.go",
			" && !checked.isStale[group]", "",
			"TestRestartedCandidatesLearnOfNewerMapFromTheirCell",
		},
		{
			"an old disk does not count toward that quorum", "internal/datapath/localstore/sequences.go",
			"table.highest[node], table.isDirty = sequence, true", "table.isDirty = true",
			"TestOutdatedDisksDoNotCountTowardTombstoneQuorum",
		},
		{
			"a lease expires during a suspend", "internal/platform/clock/clock.go",
			"max(end.monotonic.Sub(start.monotonic), end.wall.Sub(start.wall))", "end.monotonic.Sub(start.monotonic)",
			"TestLeaseExpiresDuringSuspend",
		},
		{
			"a cache is stale after too many senders lose their logs", "internal/datapath/deletion/confirm.go",
			"return report.completeSince.After(confirmedAt)", "return false",
			"TestCacheIsStaleAfterSendersLosePowerRightAfterDelete",
		},
		{
			"a rebuild that starts after a purge is not cached", "internal/datapath/fetch/fetch.go",
			"options.IsDeleted(id)", "false",
			"TestReadAheadThatStartsAfterThePurgeIsNotCached",
		},
		{
			"a fetch that started before a gap is stale", "internal/datapath/read/reader.go",
			"reader.Freshness.ApplyEvidence(chunkRange.ID, span.Generation)", "reader.Freshness.GetGeneration()",
			"TestFetchThatSpansGapIsStale",
		},
		{
			"a restarted node's cache gets the recent deletions", "internal/datapath/deletion/history.go",
			"feed.historyTrigger.Fire()", "",
			"TestRestartedGatewayGetsEveryLoggedDeletion",
		},
		{
			"a removed node's cache is closed without a controller", "internal/datapath/deletion/confirm.go",
			"state.confirmLog(ctx, view)", "_ = state",
			"TestRemovedNodeStopsServing",
		},
		{
			"replayed tombstones reach every cache", "internal/datapath/datapath.go",
			"node.feed.Publish(node.Local.Blobs.ListReplayedTombstones())", "",
			"TestDeletionOutlivesEveryNodeThatLoggedIt",
		},
		{
			"a loss beyond the fault budget makes every cache stale", "internal/datapath/deletion/audit.go",
			"feed.Publish([]videoid.ID{newGapMarker()})", "",
			"TestDeletionReachesCachesWhileEveryHolderStaysDown",
		},
		{
			"a source that is behind confirms no cache", "internal/datapath/deletion/confirm.go",
			"(!report.isBehind || hasCaughtUp", "(true || hasCaughtUp",
			"TestPausedSenderConfirmsNothing",
		},
		{
			"a wrong start shard costs no fragment", "internal/datapath/localstore/read.go",
			"local.ReplaceTrailers([]videoid.ID{report.ID}, holder, [][]byte{nil})[0]", "local.Blobs.Discard(GetFragmentKey(report.ID, holder))",
			"TestWrongStartShardIsRemovedAndCostsNoFragment",
		},
		{
			"repair verifies partial sums with the control sum", "internal/core/erasure/partialsum.go",
			"!bytes.Equal(local.DigestControl().Control, remote.Control)", "!bytes.Equal(nil, nil)",
			"TestRepairDoesNotSpreadWrongFragment",
		},
		{
			"repair refuses to restore a replica of a committed video", "internal/datapath/replicate/restore.go",
			"refusesCommitted := !request.IsPromotion", "refusesCommitted := false",
			"TestReleasedReplicaIsNotRestored",
		},
	}
}
