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

## Older nodes with empty repair queues

A node of 0.3.0 or older does not report `LacksVideos`, so it counted as incomplete only while it was unsynced or had a repair queue. The queue empties once it has every reachable video.

**Fix.** The status counts only verified slots, as a [removal](../upgrades/removal-trusted-replaced-older-nodes.md) does. No narrower rule is sound:
[the answers are the same](../upgrades/stopped-upgrade-blocks-listing.md#a-listing-cannot-be-right-in-both-histories) whether or not a video is hidden.

**Cost.** Until about half of a group's candidates are upgraded, a stopped one gives `UNKNOWN` instead of `DEGRADED`. A proved `AT RISK` keeps its verdict.
The stopped node's moves wait as long, and so does a drain behind them. An independent review showed this in a cluster that never replaced a node, which no message of 0.3.0 reveals.
`TestStatusAssessesGroupOfLegacyNodesWithoutOneNode` is the expected failure.

**Limit.** If such a group made every node unsafe to stop, one failed disk would block the upgrade that ends the state. So while an older node runs, the known videos decide that, as they did before.
A restart cannot harm a hidden video, of which the running nodes have no replica and no commit marker.

**Tests.** `TestStatusCoversReplacedLegacyNodesWithEmptyQueues`, and `TestVerdictsAreNeverSaferThanUnreachableRecords` without its exception.
`TestStoppedNodeAmongLegacyNodesBlocksRemovalButNoRestart` replaces the case of `TestVideoQuorumKeepsProvableVerdicts` that required the bug.
