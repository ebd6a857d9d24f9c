package main

import (
	"fmt"
	"strings"
)

// indexDirectory holds the S3 index, which has a simulation of its own.
const indexDirectory = "internal/s3/index/"

func (guard guard) isInIndex() bool { return strings.HasPrefix(guard.path, indexDirectory) }

// listIndexArguments gives each seed of this command its own range of the simulation's seeds, of which one must fail.
func listIndexArguments(seed uint64) []string {
	const seedCount = 1000
	return []string{"-seed", fmt.Sprint(seed * seedCount), "-seeds", fmt.Sprint(seedCount), "-test.failfast"}
}

func listIndexGuards() []guard {
	return []guard{
		{
			"the S3 index acknowledges an overwrite only after every cache has expired", indexDirectory + "submit.go",
			"x.gatewayLock != nil", "true",
			"TestSimulatedGatewayFaults",
		},
		{
			"the S3 index counts a cache's validity from the start of its poll", indexDirectory + "poll.go",
			"startedAt: startedAt}", "startedAt: clock.Clock{}.GetInstant()}",
			"TestSimulatedGatewayFaults",
		},
		{
			"the S3 index caches no row that an invalidation has overtaken", indexDirectory + "cache.go",
			"if c.isCurrent(version)", "if true",
			"TestSimulatedGatewayFaults",
		},
		{
			"the S3 index reads no row from a lagging standby", indexDirectory + "lookup.go",
			"isCurrent && objectRow.IsPresent()", "_ = isCurrent; objectRow.IsPresent()",
			"TestSimulatedGatewayFaults",
		},
		{
			"the S3 index lists no lagging standby", indexDirectory + "list.go",
			"actual.sequence < required.sequence", "false",
			"TestSimulatedGatewayFaults",
		},
		{
			"the S3 index reads no absence from a standby", indexDirectory + "lookup.go",
			"isCurrent && objectRow.IsPresent()", "isCurrent",
			"TestSimulatedGatewayFaults",
		},
		{
			"the S3 index verifies its markers on a new server", indexDirectory + "failover.go",
			"x.acquireReadLease(ctx, current, startedAt)\n\t}\n\treturn nil", "nil\n\t}\n\treturn nil",
			"TestFailoverDetectsUnseenLostBatch",
		},
		{
			"the S3 index waits for the pending batch on a new server", indexDirectory + "inherited.go",
			"return rowKeys, err", "return nil, err",
			"TestFailoverAwaitsPendingBatch",
		},
		{
			"the S3 index reads no row from an unverified server", indexDirectory + "failover.go",
			"other.serverID == v.serverID &&", "",
			"TestFailoverDetectsUnseenLostBatch",
		},
		{
			"the S3 index applies only a durable batch", indexDirectory + "commit.go",
			"if err := uploads.Wait(); err != nil {\n\t\treturn err",
			"if uploads.Wait() != nil {\n\t\tw.uploads.segment.ID = w.state.MarkerIDs[0]",
			"TestSimulatedGatewayFaults",
		},
		{
			"the S3 index completes the pending batch of the previous writer", indexDirectory + "commit.go",
			"err := w.completeBatch(ctx, pending, map", "err := w.completeBatch(ctx, format.Batch{Outcome: pending.Outcome}, map",
			"TestSimulatedDatabaseLosses",
		},
		{
			"the S3 index deletes a marker with each batch", indexDirectory + "commit.go",
			"pending.RetiredMarkerIDs = w.state.MarkerIDs[:1]", "",
			"TestSQLiteConformance/RestoredBackup",
		},
		{
			"the S3 index verifies its markers before a batch", indexDirectory + "commit.go",
			"w.checkMarkers(ctx, w.state.listMarkerIDs(), w.store.Stat); err", "ctx.Err(); err",
			"TestLostMarkerBlocksBatches",
		},
		{
			"the S3 index deletes a marker only after the segment's upload", indexDirectory + "commit.go",
			"var uploads errgroup.Group", "var uploads errgroup.Group; _, _ = w.deleteVideos(ctx, pending.RetiredMarkerIDs)",
			"TestRebuildDuringSlowUploadIsFenced",
		},
		{
			"the S3 index confirms its markers after it has deleted one", indexDirectory + "commit.go",
			"return w.confirmMarkers(ctx)", "return nil",
			"TestBatchFailsIfATakeoverPrecedesItsDeletion",
		},
		{
			"the S3 index waits for the read leases of the former primary", indexDirectory + "takeover.go",
			"wait.Sleep(ctx, takeoverDelay)", "wait.Sleep(ctx, 0)",
			"TestTakeoverOutlastsReadLeases",
		},
		{
			"the S3 index ends a read lease", indexDirectory + "failover.go",
			">= readLeaseDuration", "< 0",
			"TestReadLeaseEndsReadsFromAFormerPrimary",
		},
		{
			"the S3 index fences a writer whose commit was lost", indexDirectory + "commit.go",
			"stored.Applied != w.state.Applied || stored.Pending != w.state.Pending", "_ = stored; false",
			"TestSimulatedDatabaseLosses",
		},
		{
			"the S3 index uploads the last segment again after a rebuild", indexDirectory + "rebuildplan.go",
			", Pending: getPosition(last.Header)", "",
			"TestSQLiteConformance/^Rebuild",
		},
		{
			"the S3 index refuses an extent that fsck may delete", indexDirectory + "evaluator/evaluate.go",
			"slices.ContainsFunc(newVideoIDs, e.isBeforeOrphanCutoff)", "false",
			"TestSQLiteConformance/Orphans",
		},
		{
			"the S3 index keeps the segments from the start of a checkpoint", indexDirectory + "checkpoint.go",
			"video.StartSequence = record.StartSequence", "video.StartSequence = end.Applied.Sequence",
			"TestSQLiteConformance/Checkpoint",
		},
		{
			"the S3 index runs maintenance only on the server that it has verified", indexDirectory + "verified.go",
			"d.version.checkSuccessor(current.getVersion()); err", "ctx.Err(); err",
			"TestMaintenanceFailsOnAFormerPrimary",
		},
		{
			"the S3 index lets at most one of two takeovers succeed", indexDirectory + "protocol.go",
			"range s.TiebreakerIDs {", "range s.TiebreakerIDs[:0] {",
			"TestSimultaneousTakeoversDoNotBothSucceed",
		},
		{
			"the S3 index treats a rebuilt database as a new server", indexDirectory + "head.go",
			"return !h.isOwnedBy(h.serverID)", "return h.Lineage.Term != noTerm && !h.isOwnedBy(h.serverID)",
			"TestRebuiltDatabaseConfirmsEachReadUntilItsTakeover",
		},
		{
			"the S3 index detects a writer beside a rebuild", indexDirectory + "rebuildplan.go",
			"!knownIDs[videoID] && !isMarker", "!knownIDs[videoID] && isMarker && false",
			"TestRebuildBesideWriterIsOutdated",
		},
		{
			"the S3 index confirms a skipped marker", indexDirectory + "protocol.go",
			"slices.Concat(s.listMarkerIDs(), s.RetainedMarkerIDs)", "s.listMarkerIDs()",
			"TestSkippedMarkerDoesNotKeepACopyValid",
		},
		{
			"the S3 index drops no branch with changes", indexDirectory + "branches.go",
			"if err != nil || !options.hasLimit() {\n\t\treturn selected, err", "if _ = err; true {\n\t\treturn e.branches[:1], nil",
			"TestRebuildRefusesTwoBranchesWithChanges",
		},
		{
			"the S3 index journals the decision to discard batches", indexDirectory + "commit.go",
			"if w.state.hasJournaledTerm()", "if w.state.Applied.Sequence > 0",
			"TestSQLiteConformance/DiscardIsJournaled",
		},
		{
			"the S3 index notices a lost last segment", indexDirectory + "rebuildplan.go",
			"if !mayBeLast", "if !mayBeLast && false",
			"TestSQLiteConformance/LostLastSegment",
		},
		{
			"the S3 index reads a checkpoint back", indexDirectory + "checkpoint.go",
			"stored, err := s.downloadEncodedPayload(ctx, video.ID)", "stored := payload",
			"TestCheckpointIsReadBackBeforeItReleasesTheJournal",
		},
		{
			"the S3 index compares a checkpoint with the journal that it releases", indexDirectory + "checkpoint.go",
			"err != nil && !trustsDatabase", "err != nil && false",
			"TestSQLiteConformance/RowsDifferFromJournal",
		},
		{
			"the S3 index lets no rebuild overwrite another", indexDirectory + "rebuild.go",
			"if previousErr == nil || isEmpty", "if false",
			"TestOverlappingRebuildsKeepTheFirstResult",
		},
		{
			"the S3 index restores no row without its bytes", indexDirectory + "rebuild.go",
			"!p.options.AllowsMissingExtents", "false",
			"TestSQLiteConformance/UntilNeedsExtents",
		},
		{
			"the S3 index lets the writer decide on each orphan", indexDirectory + "evaluator/evaluate.go",
			"return ErrOrphanInUse", "return nil",
			"TestSQLiteConformance/WriterDecidesOrphans",
		},
		{
			"the S3 index verifies the keys beside an absent row", indexDirectory + "rowtable.go",
			"if adjacent != nil {", "if false {",
			"TestFlippedKeyGivesNoWrongResult",
		},
		{
			"the S3 index verifies the content of a row", indexDirectory + "rowtable.go",
			"if !hasContent {", "if true {",
			"TestSQLiteDamage/Content",
		},
		{
			"the S3 index keeps every copy of a segment after a rebuild", indexDirectory + "rebuild.go",
			"replayedBatchIDs[video.BatchID] ||", "",
			"TestRebuildKeepsEveryCopyOfASegment",
		},
		{
			"the S3 index serves no rebuilt row that may not be durable", indexDirectory + "inherited.go",
			"p.state.InheritedSequence = last.Sequence", "",
			"TestRebuiltDatabaseHidesABatchThatMayNotBeDurable",
		},
		{
			"the S3 index journals a pause", indexDirectory + "protocol.go",
			"CollectionPausedUntilMillis: s.CollectionPausedUntilMillis,", "",
			"TestSQLiteConformance/PauseSurvivesRebuild",
		},
		{
			"the S3 index journals pending collections", indexDirectory + "checkpoint.go",
			"page.UnusedVideoIDs = append(page.UnusedVideoIDs, videoID)", "",
			"TestSQLiteConformance/GarbageSurvivesRebuild",
		},
	}
}
