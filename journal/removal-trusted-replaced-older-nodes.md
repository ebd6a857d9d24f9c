# A removal trusted replaced nodes of an older release

**Found by** a review of the [removal check](removal-ignored-records.md). During an upgrade, five primaries of 0.3.0 got new disks, and the sixth stopped during their repair.
An upgraded node accepted its removal, and 6 to 10 of 200 videos were lost.

**Cause.** A summary of 0.3.0 has no `LacksVideos`, and the absent field was read as "complete".

**Fix.** While a candidate, a previous holder or a disk of one is unreachable, a node of 0.3.0 or older counts as being repaired. If all answer, their records decide, as before.
This refusal is checked last, and says that every known video stays readable.

**Rejected.** Trusting an older node whose repair queue is empty: it queues only videos that a reachable node lists.

**Cost.** Until enough of its groups' candidates are upgraded, the removal of a dead holder and `rebuild-region` need `--accept-data-loss`.

**Tests.** `TestVerdictsAreNeverSaferThanUnreachableRecords` and `TestVideoQuorumKeepsProvableVerdicts`.

## Open: an upgrade while the last holder is stopped

An upgraded node still trusts older peers when it declares its own slot complete. If the five are upgraded one at a time after the sixth has stopped, its removal is accepted.
Distrusting them would keep every once-replaced node incomplete beside one dead node, so listings would fail within the fault budget.
This is from reading the code, and `TestVideoQuorumExcludesReplacedLegacyNodes` is the expected failure.
