# Nodes that restarted on an old map served deleted videos

**Found by** an independent test of client histories. The manual had it as an exception.

**Symptom.** A region and one node missed a slot move and 20 deletes, and restarted while every node and controller that knew of them was down. They served 14 to 17 of the videos.

**Cause.** The quorum counted only the old map's candidates, of which no more than the budget was silent. But the node that had taken the moved slot was silent too.

**Fix.** A starting node also needs one of two proofs that its map is current: a controller that reaches the leader names no newer epoch, or a region plus two machines cover the silent nodes of its cell.
In the second case, any durable set under a newer map includes a node that answers. Nodes that the map marks down do not count, because the budget renews without them.

**Cost.** Beyond the budget and without a controller quorum, a restarted node serves none of its records. The status then says that it is catching up, but not that it is blocked.

**Test.** `TestNodesOnOldMapWaitWhileMoreThanTheBudgetIsSilent`.

## Still open: a node that the old map lacks

If the slot moved to a node that joined later, or that the old map marks down, the silent nodes that the starting ones know are within the budget.
[Two runs](missed-deletions.md#an-old-map-what-cannot-be-closed) then have the same disks and messages, and the durability promise requires the video in one of them.
Requiring a durable set of the old candidates for each delete would close it, but would refuse deletes with one region down after a machine was replaced, which is promised to work.
`TestOldMapWithoutTheAddedNodeServesNoDeletedVideo` is the expected failure.
