# The status omitted the videos of a stopped last holder

**Found by** a review of the status. Five primaries got new disks, and the sixth stopped during their repair. Up to 13 of 200 videos were unreadable and in no count,
with `unassessed_groups=0`, so nothing said that the stopped machine had their last replicas.

**Cause.** Every candidate that answered without a failed volume counted as complete, even if its summary had `LacksVideos`.
The same gap hid videos on a failed or stalled disk, and on the silent previous holder of a moving slot. The property test varied only the records of holders that all answer.

**Fix.** The status applies the quorum by which repair declares a slot complete: if a candidate's records are unreachable, at most one region plus two machines
may be silent or incomplete. Otherwise the group is unassessed, and the first step is to wipe no disk.

**Cost.** Such a cluster is `UNKNOWN` instead of `AT RISK`, even if the unreachable node has no last replica.
`TestStatusInspectsOnlySurplusOfHotLibrary` ends in that state, and now expects it, with the same exact counts.

**Tests.** `TestVerdictsAreNeverSaferThanUnreachableRecords` and `TestVideoQuorumKeepsProvableVerdicts`.

## Open: older nodes with empty repair queues

A node of 0.3.0 or older does not report `LacksVideos`, so it counts as incomplete only while it is unsynced or has a repair queue. The queue empties once it has every reachable video.
Counting all older nodes, as a [removal](removal-trusted-replaced-older-nodes.md) does, would give `UNKNOWN` for any one stopped node during an upgrade.
`TestStatusCoversReplacedLegacyNodesWithEmptyQueues` is the expected failure.
