# Open: promoted replicas move without the repair rate's limit

**Found by** an independent test of repair. At a limit of 1 MiB/s, a drained node moved about 40 MiB of pinned videos in 3 s, and a wiped node wrote as many in 7 s.
Hot and cold videos kept the limit. In 0.3.0 the drain is the same, while the wiped node kept the limit.

**Cause.** Promotion restores these replicas, and has no share in repair's limiter.

**Not fixed, and no fix was tried.** In that limiter's queue, a watched or pinned video would stay cold behind the whole repair of its node.

**Test.** `TestDrainMovesPromotedReplicasAtTheRepairRate`.
