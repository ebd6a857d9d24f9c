# A promotion in an isolated region blamed stalled disks

**Found by** an independent test of the dashboard: the error said "the node or its disk is stalled" for nodes behind a cut link.

**Cause.** A batch skips nodes whose calls have timed out if the others suffice, and reported each skipped node as stalled.

**Fix.** A skipped node that is down is reported as unreachable, as a call to it would be. This applies to every batch.

**Cost.** None.

**Test.** `TestPinInIsolatedRegionReportsUnreachableCandidates`.
