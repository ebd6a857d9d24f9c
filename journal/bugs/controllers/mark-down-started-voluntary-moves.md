# A mark-down started the moves of a drain during a region's outage

**Found by** an independent test of the status. With one region down, the death of a node elsewhere started 37 of 40 deferred moves from running nodes.

**Cause.** The leader passed the regions with a mass failure only to its plan of deferred moves, and not to that of a mark-down or a mark-up.

**Fix.** It passes them to both.

**Cost.** A node that returns during a mass failure gets its slots back after that has ended.

**Test.** `TestStateChangeDuringMassFailureStartsOnlyRepairs`.
