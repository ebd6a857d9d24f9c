# Caches kept a video whose holders died right after its delete

**Found by** the developers, and reproduced by an independent test of client histories.

**Symptom.** The gateway and all nine holders were killed at the `204`. Up to four other nodes served the video from their caches after the cluster had recovered.

**Cause.** The announcement left 20 ms after the tombstone was stored, and the log is in memory.

**Fix.** When the first holder has stored the tombstone, the gateway sends the deletion to all its neighbors, and waits up to 250 ms for them before it answers.

**Cost.** Up to 14 more small calls per delete. They overlap the remote tombstone writes.

**Test.** `simulation.TestDeletionOutlivesItsGatewayAndEveryHolder`.

## The neighbors crash too

No running node then knew of the deletion, and other caches kept the video for up to an hour after the holders had returned.

**Fix.** The index has no order of tombstones, but the log has, and a restart replays its tail. A node now announces the last 512 tombstones that each volume replays,
also those of a volume that joins later. Nodes that have logged them do not forward them. No format changed.

| Option | Verdict |
| --- | --- |
| The gateway persists each deletion before it answers | Rewrites the state file of every volume per delete, and fails with the gateway's disks |
| Empty every cache when a group's candidates restart together | Would also follow each restart in an isolated region |
| Every cache asks a restarted node about its videos | One more flood, and a call from every node per restart |

**Cost.** Up to 40 KB per volume to each neighbor after a crash.

**Limits.** While all those nodes stay down there is no fix: the others cannot tell this from an outage without a delete, and the loss exceeds the fault budget.
The announcement is also lost if every holder completes a checkpoint between the tombstone and the crash. That stays open, and no fix was coded.
The checkpoint would have to keep the order of tombstones, which changes its format; or wait for the announcement, which lets a cut block reclamation.
The expected failures are `TestDeletionReachesCachesWhileEveryHolderStaysDown` and `TestCheckpointedDeletionOutlivesEveryNodeThatLoggedIt`.

**Tests.** `simulation.TestDeletionOutlivesEveryNodeThatLoggedIt` and `blobstore.TestLatestTombstonesAreListedAfterCrash`.
