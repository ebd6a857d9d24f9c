# A removal trusted replaced nodes of an older release

**Found by** a review of the [removal check](../membership/removal-ignored-records.md). During an upgrade, five primaries of 0.3.0 got new disks, and the sixth stopped during their repair.
An upgraded node accepted its removal, and 6 to 10 of 200 videos were lost.

**Cause.** A summary of 0.3.0 has no `LacksVideos`, and the absent field was read as "complete".

**Fix.** While a candidate, a previous holder or a disk of one is unreachable, a node of 0.3.0 or older counts as being repaired. If all answer, their records decide, as before.
This refusal is checked last, and says that every known video stays readable.

**Rejected.** Trusting an older node whose repair queue is empty: it queues only videos that a reachable node lists.

**Cost.** Until enough of its groups' candidates are upgraded, the removal of a dead holder and `rebuild-region` need `--accept-data-loss`.

**Tests.** `TestVerdictsAreNeverSaferThanUnreachableRecords` and `TestVideoQuorumKeepsProvableVerdicts`.

## An upgrade while the last holder is stopped

**Found by** reading the code. An upgraded node trusted older peers when it declared its own slot complete. If the five were upgraded one at a time after the sixth had stopped, its removal was accepted, and lost 7 of 200 videos on real processes.

**Fix.** A slot that is complete only by the state or the answers of an older release is stored in `unverified_groups`, and its summary lacks `IsVerified`, as an older node's does.
The status and a removal count neither. The mark passes to whichever node relies on such a slot, and survives a move and a copy. A failed disk of such a node counts as unreachable even after its rebuild.
A rollback discards the list, and the next upgrade derives it again from `is_original`.

Listings were exempt at first, and so [omitted videos](stopped-upgrade-blocks-listing.md).

**Cost.** An unverified node asks its candidates for summaries once more per round. If most candidates were once copied or replaced, and a node or disk is absent throughout the upgrade,
the status stays `UNKNOWN` and no node is safe to stop until it returns, is replaced or is removed.

**Tests.** `TestVideoQuorumExcludesReplacedLegacyNodes`, `TestVideoQuorumExcludesUnverifiedRebuildOfFailedVolume` and `TestUpgradeWithoutLastHolderKeepsGroupUnassessed`.
