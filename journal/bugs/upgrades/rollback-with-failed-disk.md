# A rollback to 0.2.0 with a failed disk counts as a lost machine

**Found by** an [independent check](../../independent-check-of-rewrite.md) of mixed clusters.

**Symptom.** A node is rolled back to 0.2.0 as its failed disk returns, while a region plus two machines are down. Listings get `503` until one of those machines returns. No wrong listing was seen.

**Cause.** Release 0.2.0 discards a node's state unless all its volumes have the same token. A volume that has failed has an older one. The node then counts as replaced, and cannot catch up with the budget spent.

**What was considered.** Only a reading of that release's start, and the reproduction below. The decision is made by its code, from a file on a disk that this release could not write.
Keeping the token when a volume fails would make 0.2.0 trust the returned volume, which has missed deletions, so it could serve deleted videos.

**What to do.** Roll back one node at a time, and wait for `fault_budget_whole` before each. The node then has a quorum to catch up with.

**Test.** `TestListAfterRollbackWithFailedDisk` was the expected failure.

**Obsolete.** A rollback to 0.2.0 is no longer possible, and commit `a24f9f14` removed the test.
