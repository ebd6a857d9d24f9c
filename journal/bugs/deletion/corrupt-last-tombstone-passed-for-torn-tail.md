# A corrupt last tombstone passed for a torn tail

**Found by** an independent review of storage. With one inverted byte in its last tombstone, a restarted node served the deleted video while a region plus two machines were silent.

**Cause.** A gap counted as a loss only before a later commit, and the ends in `STATE` were compared with the sizes of the files.

**Fix.** Valid headers must be contiguous from the last checkpoint to each end in `STATE`. Otherwise the node catches up before it counts.
Comparing only the last valid header would miss the other tombstones of that commit. A power loss can leave gaps inside an unacknowledged commit, so `STATE` records a replayed segment only up to its first gap.

**Cost.** A header in a last commit that a power loss tears while compaction voids it now causes a catch-up, as it already did in any earlier commit.

**Open in 0.4.0,** and [fixed since](../../ambiguous-logs.md). If a checkpoint covers that last commit and the index is lost too, the rebuild still takes the gap for a torn tail. The node can serve the video while the tombstone's other holders are silent.
`CHECKPOINT` has the sizes of the segments, which include torn commits, so it does not tell the two apart. Counting every such gap as a loss would make [intact nodes count as replaced](../storage/intact-log-counted-as-truncated.md)
after a power loss and the removal of `index/`. A fix needs the first gap of each segment in a stored format, and was not tried.

**Tests.** `TestCorruptTombstoneInLastCommitClearsValues`. `TestIntactLogIsNeverTruncated` also tears commits. `TestCorruptCheckpointedTombstoneClearsValuesInRebuild` is the expected failure.
