# Promoted replicas moved without the repair rate's limit

**Found by** an independent test of repair. At a limit of 1 MiB/s, a drained node moved about 40 MiB of pinned videos in 3 s, and a wiped node wrote as many in 7 s.
Hot and cold videos kept the limit. In 0.3.0 the drain is the same, while the wiped node kept the limit.

**Cause.** Promotion restores these replicas, and has no share in repair's limiter.

**Fix.** The handoff of promoted replicas, and their restoration after a loss, wait for that limiter. A new holder leaves the replicas to a previous holder that can still send them.

**Cost.** Pinned videos [share the rate with the repair of their node](pinned-replicas-waited-behind-repair.md).

**Test.** `TestDrainMovesPromotedReplicasAtTheRepairRate`.
