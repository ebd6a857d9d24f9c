# Older log files beside a newer STATE served deleted videos

**Found by** a comparison of the manual's exceptions with its promises. A node whose files were restored without `STATE` served 8 of 8 deleted videos while a region plus two machines were silent.

**Cause.** `STATE` says that the node has every tombstone, and only its own file and `CHECKPOINT` showed a restore. A shorter log looked like a torn tail.

**Fix.** Each copy of `STATE`, which is rewritten before a tombstone is acknowledged, lists where the segments after the last checkpoint end. `CHECKPOINT` lists the sizes of the segments
with live records, for a rebuild. A start that finds one shorter or missing treats that as a loss of unknown records, so the node catches up before it counts. It then answered `503`, and `410` once the others were back.

The end of the log alone was rejected: compaction may unlink the last segment, and a restore that deletes nothing keeps a later segment after the truncated one.

**Cost.** About 40 bytes of `CHECKPOINT` per segment, which is 2.4 MB for 16 TB. Earlier releases ignore both fields.
`TestTornTailLosesOnlyTheLastRecord` truncated a record that `STATE` and `CHECKPOINT` already covered, which no crash can do. It now tears one that follows them.

**Still open.** A disk with under 64 KiB free stores tombstones, but does not rewrite `STATE`. A copy from that period, restored in place, gives exactly the files of a run without the delete, as a block snapshot does.
Refusing such tombstones would end deletes on full disks. A restore in place that keeps `STATE` and loses the [log epoch](../storage/intact-log-counted-as-truncated.md) is not detected either. Start restored nodes with `--replace`.

**Tests.** `TestOlderLogBesideNewerStateClearsValues`, `TestCompactedEndOfLogIsNoTruncation`. `TestOlderLogOnFullDiskClearsValues` is the expected failure.
