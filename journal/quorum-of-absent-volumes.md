# Nodes with absent volumes formed a tombstone quorum

**Found by** independent tests of storage and of the operator's tools.

**Symptom.** While all capacity volumes rebuilt their indexes or were not mounted, deleted videos were served, listings lacked every cold video, and the status had none at risk.
Old copies of a cluster began to serve deleted videos once the one machine with the tombstones was marked down.

**Cause.** Beyond the fault budget, a quorum holds if every tombstone that still exists has been pulled. That was taken to mean that all current candidates answer.
But an answering node may lack a volume, and a moving slot's previous holder may be silent.

**Fix.** A summary says whether a failed or opening volume may hold records of the group. That rule now needs a no from both holders of each unsynced slot, unless the previous one is removed.
The flag is per group, so a disk whose records were rebuilt long ago blocks nothing.

**Cost.** Beyond the budget, a group stays unserved until the disks are mounted, formatted with `--replace` or taken out of the configuration, and until a silent previous holder returns or is removed.
An unsynced node of an earlier release does not count for this rule.

**Tests.** `TestNodesWithAbsentVolumesFormNoQuorum`, `TestOldCopiesWaitForSilentPreviousHolder`.

## A regression: failed fast disks stopped a cluster

**Found by** an independent review of this fix. Six candidates that started with newly failed fast disks blocked their group, although every fragment and tombstone was intact. A start could not see what an absent disk held.

**Fix.** `STATE` lists each fast volume that has no tombstone. A start keeps its values without such a volume, and the summary says that no tombstone is absent.
A tombstone that overflows to a fast volume withdraws the entry from every `STATE` before its acknowledgement.

The node still counts as unsynced until it has caught up, so the entry matters only when every candidate answers. Counting it as synced was rejected, because a stalled or failed capacity disk keeps an outdated entry,
and one such node could then complete a quorum. Listings ignore the entry, because hot videos may be only on the absent disks.
For the same reason the status counts such a group as unassessed. The first version of this fix left it `DEGRADED`, with unreadable hot videos.

**Limits.** Six newly failed capacity disks still block their group, since they may have its only tombstones.
A deleted video is served, as in 0.3.0, while every disk that has its tombstone is a failed fast disk, if no holder could write any `STATE` on a capacity disk between the delete and its stop.
That loses every copy of the tombstone, and the remaining disks equal those of a run without the delete. Refusing such tombstones would close it, but would fail deletes with a region and one disk down.

**Cost.** An overflowing tombstone writes `STATE` on every volume. One field in `STATE` and one in the summary, both of which earlier releases ignore.

**Tests.** `TestValuesSurviveStartWithoutVolumeOfReplicas`, `TestAbsentFastVolumeIsAwaitedUntilItReturns`, `TestAbsentFastVolumeWithTombstoneClearsValues`, `TestGroupIsUnassessedWhileFailedFastVolumesMayHideVideos`, `TestColdVideosAreServedAfterStartWithFailedFastDisks`.
