# The end of a move hid a stopped last holder

**Found by** a search for twins of [a removal that trusted older nodes](../upgrades/removal-trusted-replaced-older-nodes.md). It needs no older release.
Five primaries got new disks, and the sixth stopped during their repair. The status was `UNKNOWN` and its removal was refused, but only for `repair.delay`.
After that the status was `HEALTHY`, and the removal was accepted and lost 6 and 9 of 200 videos in two runs.

**Cause.** The stopped node's slots went to a spare machine, which ended each move once it had every reachable video. The group then listed only nodes that answered, so they all became complete.

**Fix.** A move away from a silent candidate ends only if the others form the quorum that the status and a removal require, or if that candidate is removed.

**Cost.** After a real loss beyond the fault budget, the status stays `UNKNOWN` and listings fail until `cluster remove --accept-data-loss`. The new holder is filled meanwhile, but the region's other candidate slots
of that group start no voluntary move. During an upgrade such a move also waits until enough candidates are verified. A new holder of 0.3.0 or older still ends it.

**Tests.** `TestMoveKeepsStoppedLastHolderInGroup`, and a case of `TestUpgradeWithoutLastHolderKeepsGroupUnassessed`.
