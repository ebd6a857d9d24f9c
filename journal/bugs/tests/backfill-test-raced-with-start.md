# The test of repair's order raced with the start of its holders

**Found by** CI: `TestLeastRedundantVideosOfWholeBacklogComeFirst` saw ordinary videos repaired before urgent ones. It failed in 3 of 2,947 repetitions.

**Cause.** The test's setup was wrong. It started the wiped node before most holders, so the order of goroutines decided whether that node found some of them unresponsive.
Repair counts such a holder as lacking every video. If that was true of both holders that lack the urgent videos, all videos were equally urgent.

**Fix.** The wiped node starts last, at the same simulated instant. The workload and the assertions are unchanged.
A smaller variant failed in 8 of 1,882 runs before, and in none of 7,962 after. Making the simulated network deliver calls to a node that starts at the same instant did not help.

**Cost.** None.
