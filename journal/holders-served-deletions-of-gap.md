# Open: holders serve deleted videos after a long cut

**Found by** an independent test of scale.

**Symptom.** After a cut with 80,000 deletes, the region that had been isolated served the oldest of them for over 11 s.

**Cause.** No log had them any more. The nodes detected the gap and emptied their caches, but served their replicas until repair had pulled and written the tombstones.

**Tried and undone.** A node that found a gap served a group only once it had pulled its tombstones. That had the cost of the same attempt for a [backlog](pulled-deletions.md):
after 36,000 deletes in a cut, on links of 2 Mbit/s and with a region plus two machines lost, every read in the region got `503` for the last 20 s of the run. That is worse than a late deletion.

**Tests.** `simulation.TestHolderServesNoDeletedVideoAfterGap` is the expected failure. `TestRegionWithGapServesLastReplicas` states what a fix must keep.
