# Separate faults emptied every cache

The marker now [makes caches stale instead](../../fail-closed-lookups.md), and the test below is a regression test.

**Found by** an independent review of the [purge after a loss beyond the budget](power-loss-after-delete.md), which causes it.

**Symptom.** A node pauses as a region restarts, and resumes during another region's outage. Every cache is emptied, in 4 of 4 runs. So it is by restarts without an interval while a region and a machine are down.

**Cause.** A late audit adds the candidates that are silent now to those that restarted within 5 s of the loss that it examines.

**Tried, in the simulation.** Both changes keep the caches in the first case, and both let caches serve a deleted video, which is worse. So the purge stays.

| Change | Result |
| --- | --- |
| Count the restarted and the silent candidates separately | Nine holders crash after a delete, and four restart at once. Each set is within the budget, and caches kept the video in 10 of 10 runs |
| Do so only in an audit that runs over 6.5 s after the loss | A similar loss during a cut between all regions makes every audit late. Caches kept the video in 9 of 10 runs, against 0 of 10 without the change |

A late auditor cannot tell the two histories apart, because a silent node does not report when it stopped.

**Tests.** `TestAuditKeepsCachesAfterSeparateFaults` is the expected failure. `TestDeletionReachesCachesIfOnlySomeHoldersRestart` states what a fix must keep.
