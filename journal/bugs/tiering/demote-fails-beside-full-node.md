# `demote` kept failing while one holder had no space for a commit marker

**Found by** an independent test of tiering. About 22 of 90 demotions failed in each attempt, although none failed with that machine killed.

**Cause.** A holder drops its replica only once it has the commit marker. The inspection after the release excused the replica of a stalled holder, but not that of a full one.

**Fix.** A candidate that refuses a step for a full disk counts as absent, like a stalled one. It has the demotion's record, or pulls it, and releases its replica once it can store the marker.

**Rejected.** A release without the holder's own marker would free the space at once, but removes one of the guards of the only path that drops a replica.

**Cost.** The replica stays on the full node until then.

**Test.** `TestDemotionSucceedsBesideAFullHolder`.
