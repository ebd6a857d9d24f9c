# An intact log counted as truncated

**Found by** an independent review of the [detection of older logs](../deletion/older-log-beside-newer-state.md), before its release. After an upgrade from 0.3.0, a crash and the removal of `index/`,
intact nodes counted as replaced. With a region down, 0 of 20 videos were readable.

**Cause.** `STATE` or `CHECKPOINT` named a segment that compaction had unlinked. There were five ways to that state.

| Sequence | Fix |
| --- | --- |
| The index of an earlier release ends in an unlinked segment, and `STATE` records that end | It records only ends that exist |
| After a rollback, an earlier release compacts segments or reuses their numbers. It never rewrites `CHECKPOINT`, and need not rewrite `STATE` | The ends carry a random log epoch. Its file is `checkpoint.tmp`, which every earlier release unlinks at its start |
| The rebuild of a long log writes an intermediate checkpoint, which no longer covers a compacted end, and the node crashes | That checkpoint ends the epoch |
| A replay skips an erased last record, so no checkpoint covers its recorded end | The end of the log advances to the recorded ends |
| A segment loses its live records without a logged drop, and is unlinked after a restart without a new `CHECKPOINT` | A checkpoint is due at the start |

**Rejected.** Writing `CHECKPOINT` before the first `STATE` fixes only the first row. Ignoring missing segments would miss every backup taken before a restart, and still fail on reused numbers.

**Two gaps of the first version**, found by the same review, served deleted videos again. A backup that omits `*.tmp` disabled the check: `STATE` now has the birth time of `IDENTITY`,
and its ends count whenever that file was recreated. A volume that started on a full disk had no epoch until its next restart: the file is now saved before the next `STATE`.

**Cost.** One small file per volume, written once per epoch. The index's temporary table is now `ingest.tmp`; one that a crash leaves just before a rollback stays until the next upgrade.

**Open in 0.4.0,** and [fixed since](../../ambiguous-logs.md). A restore that keeps `STATE` and the inode of `IDENTITY`, but removes or replaces the epoch gives the files of a rollback, and is not detected, as in 0.3.0. Start restored nodes with `--replace`.

**Tests.** `TestIntactLogIsNeverTruncated` runs seeded histories of writes, unlogged drops, compactions, crashes within operations, rebuilds, and emulated rollbacks and upgrades.
`TestCrashAfterLongRebuildIsNoTruncation` covers the third row, and `TestRestoreWithoutTemporaryFilesClearsValues` and `TestUpgradeOnFullDiskSavesLogEpochLater` the two gaps. `TestOlderLogWithoutEpochClearsValues` is the expected failure.

A start whose `CHECKPOINT` lags its index now makes a new checkpoint due, so the mutant that omits the fsync of a loaded index survived `TestSegmentIsUnlinkedOnlyOnDurableCheckpoint`.
That test now guards compaction's checkpoint, and also cuts the power at the start of it. The old mutant was first taken for equivalent, which was wrong: an unlogged drop on a full disk changes
neither the end of the log nor that of a segment with other live records, so no checkpoint is due. `TestRestartLoadsOnlyDurableCheckpoint` catches it in that case, and both mutants are run.
