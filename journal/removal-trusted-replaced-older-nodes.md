# A removal trusted replaced nodes of an older release

**Found by** a review of the [removal check](removal-ignored-records.md). During an upgrade, five primaries of 0.3.0 got new disks, and the sixth stopped during their repair.
An upgraded node accepted its removal, and 6 to 10 of 200 videos were lost.

**Cause.** A summary of 0.3.0 has no `LacksVideos`, and the absent field was read as "complete".

**Fix.** While a candidate, a previous holder or a disk of one is unreachable, a node of 0.3.0 or older counts as being repaired. If all answer, their records decide, as before.
This refusal is checked last, and says that every known video stays readable.

**Rejected.** Trusting an older node whose repair queue is empty: it queues only videos that a reachable node lists.

**Cost.** Until enough of its groups' candidates are upgraded, the removal of a dead holder and `rebuild-region` need `--accept-data-loss`.

**Tests.** `TestVerdictsAreNeverSaferThanUnreachableRecords` and `TestVideoQuorumKeepsProvableVerdicts`.
