# A node crashed when a region was rebuilt

**Found by** `TestGrowAndRebuildRegion`, once, on a busy machine. Its first step alone then failed in 1 of 23 runs.

**How it showed.** 45 of 54 videos stayed degraded, although no slot was moving. That looked like a lost wake-up in repair, or an identity without a commit, and both guesses were wrong. The status named a node of a healthy region as unreachable, and its log had a panic.

**Cause.** A region's root keeps one view for a round, but took the other regions' nodes from the current map. If the map gained nodes meanwhile, and none of the region's former nodes answered, it called an index that its view lacked.

**Fix.** The round takes its nodes from its own view. The tests of real processes now print every panic in their logs.

**Test.** `summary.TestRoundUnderAnOlderMapCallsOnlyItsNodes`.
