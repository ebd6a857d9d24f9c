# Compaction and erasure delayed hot reads

**Found** in the [speed runs](../../runs-speed.md), and by an independent stress test. Hot p99 exceeded 50 ms below the peak when all nodes compacted or erased together.

**Cause.** Both ran without a pause, and after fixed delays from garbage that all holders of a group get at once.

**Fix.** After each millisecond of work they pause for four times as long, up to 20 ms, unless the volume is short of space. A busy volume compacts after a random
10 to 60 s, and each volume erases small records after a random 30 to 60 s.

Measured with stores on one core and tmpfs, a reader that takes half of that core, and the drop of half of 48,000 replicas of 8.3 KB. Four alternating runs, p99 of the reads:

| Stores on the core | Before | After |
| --- | --- | --- |
| 1 | 224 to 522 ms | 35 to 38 ms |
| 8, which compact together | 425 to 883 ms | 358 to 673 ms |

**Not shown:** the limit on a cluster. Eight compactions that overlap still fill a shared core. Three alternating pairs of
the small mix, on 30 nodes and 4 cores at 20,000 reads/s, had 3, 16 and 7 of 22 windows over 50 ms before, and 13, 5 and 17 after. The host was overloaded,
and the generator itself lagged by 26 to 1,700 ms at p99, so those runs show nothing.

Volumes without writes still compacted in the same second. Giving all of them the random delay of busy ones would free space up to a minute later, also where no read gains from it.
They now have that delay only while their node serves at least five hits a second. Compactions that outlast the delay can still overlap, and the effect on reads was not measured.

**Cost.** Compaction and erasure take up to five times as long.

**Tests.** `TestReclamationPausesBetweenSteps`, `TestHoldersEraseAtDifferentTimes`, `TestHoldersWithoutWritesCompactAtDifferentTimes` and `TestHolderWithoutWritesOrViewersCompactsAtOnce`.
