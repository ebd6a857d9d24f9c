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

**Tests.** `simulation.TestDeletionOutlivesEveryNodeThatLoggedIt` and `diskstore.TestLatestTombstonesAreListedAfterCrash`.

## The holders stay down, or had just checkpointed

Caches then still kept the video for up to an hour. An earlier entry called that unfixable, because the others cannot tell it from an outage without a delete. They need not: they can empty their caches after both.

**Fix.** The candidates that acknowledge a delete exceed the fault budget, so a deletion is lost only if more than the budget of one group stops. Each node monitors its predecessor in its region.
If that stops or restarts, the node asks the candidates of its groups for their uptime. If the silent and the restarted ones exceed the budget for 1.5 s, it floods a purge marker through the deletion log.
Up to three nodes of other regions must also fail to reach the silent ones. So neither an isolated region, nor one machine with a faulty network, empties a cache.

Judging by a node's own senders would need no flood, but in a large region they are unrelated to the group's candidates.

**Cost.** One small call inside the region per node and second. A loss beyond the budget in one group empties every cache of the cluster, even without a delete.
On 15 local processes that took under 3 s after nine kills. A region plus two machines emptied none.

**Limit.** A surviving holder that never got the deletion still serves its replica until a node with the tombstone returns. No fix keeps the other promises: the six candidates that acknowledge
a delete can be a region plus three machines, the survivors then have the same state as after that loss without a delete, and the target layout promises that they serve.
`simulation.TestHolderThatMissedDeletionServesNoReplicaAfterPowerLoss` is the expected failure.

**Tests.** `simulation.TestDeletionReachesCachesWhileEveryHolderStaysDown`, `TestCheckpointedDeletionOutlivesEveryNodeThatLoggedIt`, `TestDeletionReachesCachesAfterPowerLossOfEveryHolder` and `TestAuditKeepsCachesWithinFaultBudget`.
