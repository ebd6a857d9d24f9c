# Nodes that restart on an old map can serve deleted videos

**Found by** an independent test of client histories. The manual had it as an exception.

**Symptom.** A region and one node missed a slot move and 20 deletes, and restarted while every node and controller that knew of them was down. They served 14 to 17 of the videos.

**Cause.** The quorum counted only the old map's candidates, of which no more than the budget was silent. But the node that had taken the moved slot was silent too.

**Tried, and undone.** A starting node served nothing unless a controller confirmed its map, or a region plus two machines covered all silent nodes of its cell.
That ended the symptom. But an independent review then made 120 of 120 videos unreadable within the fault budget, in two ways, by restarting nodes without a controller quorum. Release 0.3.0 read them all.

- Two nodes per region had been added and not yet started. Every node with data was running.
- A drained node was switched off, the status said `fault_budget_whole`, and a region plus two machines were lost.

**Why no fix keeps the other promises.** Let S be the four candidates that restart: one region's, and one more. Compare two runs.

1. The cell's nodes outside the group fail, and an upload is acknowledged. S stops. The other five candidates, a region plus two machines, are lost, with the controllers' quorum. S restarts.
2. The same until S stops. Then an outside node returns or is added, and takes the slot of the fourth node of S. The two running regions acknowledge a delete, and go silent. S restarts.

S stopped before the runs diverge, and afterwards hears only from S, so it has the same disks and messages in both. It must serve the video in run 1, which has lost exactly the budget since its upload.
So it serves it in run 2, whatever the rule at its start. A lease on the map does not help, because run 1 may last for any time without controllers.

| Rule | Breaks |
| --- | --- |
| Count only silent nodes with a settled slot, which spares the unstarted and the drained ones | Run 1, whose outside nodes have slots in other groups. The same review showed this shape on 21 nodes, with 120 of 120 videos unreadable |
| Acknowledge a delete only on a durable set of the former candidates too | Two connected regions must serve deletes, also after the fourth node was removed. S would still serve the same bytes, after a `503` that took effect |
| Move no slot while a region is down | A group with one more failed machine could then neither be repaired nor take a delete until that region returns |

**Still open.** It ends as soon as a node or a controller with the newer map connects.

**Tests.** `TestOldMapServesNoDeletedVideo` and `TestOldMapWithoutTheAddedNodeServesNoDeletedVideo` are expected failures.
`TestVideoUploadedAfterFailuresSurvivesBudgetAndRestart` is run 1. `TestSilentNodesOutsideGroupDoNotBlockRestart` fails with the undone rule.
