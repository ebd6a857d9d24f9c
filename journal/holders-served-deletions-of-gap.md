# Holders served deleted videos after a long cut

**Found by** an independent test of scale.

**Symptom.** After a cut with 80,000 deletes, the region that had been isolated served the oldest of them for over 11 s.

**Cause.** No log had them any more. The nodes detected the gap and emptied their caches, but served their replicas until repair had pulled and written the tombstones.

**Fix.** A node that finds a gap after its confirmations had lapsed serves a group only once it has pulled its tombstones, and reads go to other regions meanwhile.
It also empties its cache each second for 4 s, because a holder may find the same gap later. A gap from late responses alone does neither, because congestion causes that without any delete.

Making the groups unready, as a restart does, would need a quorum. A region that is isolated again would then serve nothing, so the tombstones of all reachable candidates suffice too.

**Cost.** After such a gap, a region's reads cross regions until its holders have caught up.

**Test.** `simulation.TestHolderServesNoDeletedVideoAfterGap`.
