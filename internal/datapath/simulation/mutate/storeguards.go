package main

// storeDirectory holds the disk store. The simulation does not run it, so its own tests check its guards.
const storeDirectory = "internal/storage/blobstore/diskstore/"

func listStoreGuards() []guard {
	return []guard{
		{
			"the store keeps a duplicate only after verifying it", storeDirectory + "reconcile.go",
			"stored.Location); err == nil {", "stored.Location); err == nil || errors.Is(err, blobstore.ErrCorrupt) {",
			"TestReconciliationKeepsIntactCopy",
		},
		{
			"the store verifies a duplicate on the disk, not in the page cache", storeDirectory + "volumedir/pagecache.go",
			"return file, EvictPages(file)", "return file, nil",
			"TestReconciliationKeepsIntactCopy",
		},
		{
			"the store drops no duplicate that it could not read", storeDirectory + "reconcile.go",
			"} else if !errors.Is(err, blobstore.ErrCorrupt) {", "} else if false {",
			"TestReconciliationDropsNothingThatItCannotVerify",
		},
		{
			"the store drops no duplicate in favor of a volume that has failed", storeDirectory + "reconcile.go",
			"mutation.countHealthy() != healthyCount", "false",
			"TestReconciliationKeepsCopiesOfDiskThatDies",
		},
		{
			"a joining volume brings back no video that was deleted meanwhile", storeDirectory + "join.go",
			"set != mutated &&", "false &&",
			"TestMutationsDuringJoinAreReconciled",
		},
		{
			"the store drops an unreadable record only on a working disk", storeDirectory + "badsector/badsector.go",
			"_, err = file.ReadAt(make([]byte, 1), 0)", "",
			"TestDiskThatDiesDuringReplayLosesNothing",
		},
		{
			"the store replays a link over another replica only after verifying its blob", storeDirectory + "recovery.go",
			"|| hasOlder &&", "|| false && hasOlder &&",
			"TestReplayKeepsReplicaThatUnreadableBlobWouldReplace",
		},
		{
			"the store replays the disk, not the page cache", storeDirectory + "volumedir/pagecache.go",
			"EvictPages(file), file.Close()", "file.Close()",
			"TestRestartCountsOnlyDurableRecords",
		},
		{
			"the store loads only a durable checkpoint", storeDirectory + "indexdb/database.go",
			"strings.HasPrefix(name, manifestPrefix)", "strings.HasPrefix(name, \"none\")",
			"TestRestartLoadsOnlyDurableCheckpoint",
		},
		{
			"the store unlinks a segment only on a durable checkpoint", storeDirectory + "reclaim.go",
			"err := volume.writeCheckpoint()", "err := error(nil)",
			"TestSegmentIsUnlinkedOnlyOnDurableCheckpoint",
		},
		{
			"the store erases only records that the index does not refer to", storeDirectory + "erase.go",
			"entry.FindLiveBytes(at)", "0 * entry.FindLiveBytes(at)",
			"TestDeadPayloadsAreErased",
		},
		{
			"the store erases bytes without a valid header only after finding every live record", storeDirectory + "erase.go",
			"len(gaps) > 0 && liveBytes != usage.LiveBytes", "false",
			"TestErasureKeepsLiveRecordWithCorruptHeader",
		},
		{
			"the store logs a drop for each fragment that it moves to order the log", storeDirectory + "ordering.go",
			"mutation.commitAndSupersede()", "_, _ = mutation.commitQueues()",
			"TestRestartCountsNoErasedSourceOfOrderedFragment",
		},
		{
			"the store coalesces only records that the index does not refer to", storeDirectory + "coalesce.go",
			"entry.FindLiveBytes(at)", "0 * entry.FindLiveBytes(at)",
			"TestDeletesFreeSpaceWithoutCheckpoint",
		},
		{
			"the store coalesces no run across the start of a replay", storeDirectory + "coalesce.go",
			"|| slices.Contains(coalescing.replayStarts, at)", "",
			"TestDeletesFreeSpaceWithoutCheckpoint",
		},
		{
			"the store counts no coalesced record whose drop is unlogged", storeDirectory + "coalesce.go",
			"len(voidRanges) == 0", "true",
			"TestRestartCountsNoEvictedRecordWhoseHeaderIsFreed",
		},
		{
			"the store counts no relocated record whose copy is erased", storeDirectory + "coalesce.go",
			"volume.index.requireErasureMarks()", "",
			"TestRestartCountsNoRelocatedRecordWhoseCopyIsErased",
		},
		{
			"the store frees a live record only after relocating it", storeDirectory + "coalesce.go",
			"err := compaction.moveStep()", "err := error(nil)",
			"TestRestartCountsNoRelocatedRecordWhoseCopyIsErased",
		},
		{
			"the store records the end of a relocated tombstone", storeDirectory + "coalesce.go",
			"compaction.store.state.renewStamp(volume)", "",
			"TestCorruptCopyOfRelocatedTombstoneClearsValues",
		},
		{
			"the store counts a relocated tombstone without a copy as lost", storeDirectory + "recovery.go",
			"< tombstoneCount", "> tombstoneCount",
			"TestCorruptCopyOfRelocatedTombstoneClearsValues",
		},
		{
			"the store starts no replay inside a void record", storeDirectory + "truncation.go",
			"max(logEnd.Offset, contiguousEnds[logEnd.Segment])", "max(logEnd.Offset, 0)",
			"TestReplayStartsInNoVoidRecord",
		},
		{
			"the store marks a segment before it writes a tombstone in place", storeDirectory + "inplace.go",
			"err := volume.markSegment(number)", "err := error(nil)",
			"TestPowerLossAtEveryStepOfTombstonesInPlace",
		},
		{
			"the store fsyncs a tombstone in place", storeDirectory + "inplace.go",
			"return file.SyncData()", "return nil",
			"TestPowerLossAtEveryStepOfTombstonesInPlace",
		},
		{
			"the store logs no drop whose compaction would void a tombstone in place", storeDirectory + "mutation.go",
			"&& !isOverwritten", "&& (true || !isOverwritten)",
			"TestDropsSpareTombstoneInPlace",
		},
		{
			"the store counts a corrupt tombstone in place as lost", storeDirectory + "erasure_marks.go",
			"defer replayer.checkMarkedSegment(records)", "",
			"TestCorruptTombstoneInPlaceClearsValues",
		},
		{
			"the store writes no tombstone in place that release 0.5.0 could meet", storeDirectory + "inplace.go",
			"= clustermap.FormatVersion3", "= clustermap.FormatVersion2",
			"TestTombstonesInPlaceNeedTheirFormatVersion",
		},
		{
			"a joining volume serves only once its drops are durable", storeDirectory + "reconcile.go",
			"set.persistUnloggedDrops()", "nil",
			"TestSyncsOfLateJoinDoNotGrowWithLibrary",
		},
		{
			"the store returns an overflowed replica only while it is the live record", storeDirectory + "overflow.go",
			"return errReplicaChanged", "return nil",
			"TestReplicaDeletedDuringItsReturnStaysDeleted",
		},
		{
			"the store opens a disk only once", storeDirectory + "volumedir/host_linux.go",
			"unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}", "unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}",
			"TestDiskAtTwoPathsOpensOnce",
		},
		{
			"the store trusts no copied index", storeDirectory + "recovery.go",
			"indexErr = errVolumeCopied", "",
			"TestRestoreOverFilesErasesAgain",
		},
		{
			"the store takes no corrupt checkpointed record for a torn commit", storeDirectory + "truncation.go",
			"records.SkippedBytes > recordedBytes", "recordedBytes == 0",
			"TestCorruptCheckpointedTombstoneClearsValuesInRebuild",
		},
		{
			"the store loads the newest value file", storeDirectory + "valuefile_table.go",
			"file.Generation > entry.current.Generation", "file.Generation <= entry.current.Generation-1",
			"TestReturningVolumeRevivesNoFileValue",
		},
	}
}
