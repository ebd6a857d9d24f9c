# A corrupt last tombstone passed for a torn tail

**Found by** an independent review of storage. With one inverted byte in its last tombstone, a restarted node served the deleted video while a region plus two machines were silent.

**Cause.** A gap counted as a loss only before a later commit, and the ends in `STATE` were compared with the sizes of the files.

**Fix.** Valid headers must be contiguous from the last checkpoint to each end in `STATE`. Otherwise the node catches up before it counts.
Comparing only the last valid header would miss the other tombstones of that commit. A power loss can leave gaps inside an unacknowledged commit, so `STATE` records a replayed segment only up to its first gap.

**Cost.** A header in a last commit that a power loss tears while compaction voids it now causes a catch-up, as it already did in any earlier commit.

**Limit.** If a checkpoint covers that last commit and the index is lost too, the rebuild still takes the gap for a torn tail, until inventory comparison restores the tombstone.

**Tests.** `TestCorruptTombstoneInLastCommitClearsValues`. `TestIntactLogIsNeverTruncated` also tears commits.
