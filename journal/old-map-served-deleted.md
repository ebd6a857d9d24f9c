# Nodes that restart on an old map can serve deleted videos

**Found by** an independent test of client histories. The manual had it as an exception.

**Symptom.** A region and one node missed a slot move and 20 deletes, and restarted while every node and controller that knew of them was down. They served 14 to 17 of the videos.

**Cause.** The quorum counted only the old map's candidates, of which no more than the budget was silent. But the node that had taken the moved slot was silent too.

**Tried, and undone.** A starting node served nothing unless a controller confirmed its map, or a region plus two machines covered all silent nodes of its cell.
That ended the symptom. But an independent review then made 120 of 120 videos unreadable within the fault budget, in two ways, by restarting nodes without a controller quorum. Release 0.3.0 read them all.

- Two nodes per region had been added and not yet started. Every node with data was running.
- A drained node was switched off, the status said `fault_budget_whole`, and a region plus two machines were lost.

**Why no narrower rule works.** The budget applies to each group's candidates, so a restarted node must serve a group whatever other nodes are silent.
Any of those may have taken one of the group's slots under a map that the restarted nodes never saw. Ignoring nodes without slots does not help, because slots are moving to the added nodes.
The run with the move and the delete, and the run with neither, leave the restarted nodes [the same disks and messages](missed-deletions.md#an-old-map-what-cannot-be-closed), and the durability promise requires the video in the second.
Requiring a durable set of the old candidates for each delete would separate the runs, but would refuse deletes with one region down after a machine was replaced, which is promised to work.

**Still open.** It ends as soon as a node or a controller with the newer map connects.

**Tests.** `TestOldMapServesNoDeletedVideo` and `TestOldMapWithoutTheAddedNodeServesNoDeletedVideo` are expected failures.
`TestSilentNodesOutsideGroupDoNotBlockRestart` is the second run, and fails with the undone rule.
