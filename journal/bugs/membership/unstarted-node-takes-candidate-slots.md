# An added node that had not started counted as a failed machine

**Found by** independent tests of client histories. With one link cut, 9 of 2,401 deletes and 4 of 2,405 uploads failed during six additions, and with a region down up to all of them.
With one unstarted node per region, 30 of 30 demotions failed without any fault. After the loss of a region and one machine, listings failed, and 37 of 200 videos got `503` once the survivors had restarted. No record was lost.

**Cause.** `cluster add` moved slots to nodes that had never run. Every quorum and every stripe needs a moving slot's receiver.

**Fix.** Every added node awaits a [registration](../../synced-without-a-quorum.md), unless the addition gives it slots of a failed node. The planner plans as before, and then undoes the moves from serving nodes to unregistered ones.
The map that registers a node starts its moves. A repair prefers a registered receiver.

**Why it is safe.** No quorum rule and no format has changed. Until the registration, the slot lists of the existing groups are those from before the addition, so their quorums are too.
The move then starts as any deferred move does, under a new version of its group. An undone move leaves a valid map, because its source stayed listed, so no other move of the plan used that machine.

An earlier attempt also delayed the moves, and was reverted for three side effects:

| Side effect | Now |
| --- | --- |
| The later moves took new, empty groups, so [a small growth left the old nodes full](growth-left-new-nodes-empty.md) | A node whose only settled slots are of a later growth step takes slots of older groups first |
| `cluster add` did not show how much would move | The plan keeps the undone moves, and counts them as later ones |
| The status had no moves for a moment after the node's start | It counts the slots that unregistered nodes lack, and one map both registers and moves |

**Cost.** Moves begin about a second after a node's start, and need the controllers' quorum then. The plan of an addition has `move_count` 0. Reads are unchanged.

**Tests.** `TestDeleteSucceedsWithRegionDownBeforeAnAddedNodeStarts`, `TestRestartedNodesServeWithinFaultBudgetBeforeAnAddedNodeStarts`, `TestDemotionSucceedsBeforeAddedNodesStart`,
`TestPlanShowsTheMovesThatTheRegistrationStarts`, and those of `placement/withheld_test.go`.

At first a registration started no move during a mass failure, so an independent test saw a growth in an outage reported as finished. It now plans as the operator's change did.

## New groups

An independent test of that fix added the nodes with `--grow`. Uploads entered the new groups at once, so up to 9 of 40 demotions failed, and 22 of 200 new videos got `503` after the loss of the budget and a restart.
A gateway now draws a group with an unregistered holder only if its 256 samples find no other, which costs each upload one pass over a group's slots. The test is `TestUploadsUseGroupsOfUnstartedNodesOnlyIfTheyMust`.

## What failed

**The slots return.** While no node of a region sent heartbeats, the leader reversed the candidate moves to silent nodes. A controller's restart triggered it, the unstarted node stayed listed as a previous holder,
and the planner panicked on a new group of an unregistered node.

**The previous holder answers for the receiver.** Not built. Nothing tells a receiver that has never run from one that has acknowledged a delete and stopped, and it would not help writes.

## Still open

Release 0.5.0 cannot decode the mark, so before an upgrade is finalized the slots move at once. They also do to a node that replaces a failed one in the same change, and after a recovery of the controllers, which clears the marks.
`TestUnstartedNodeBlocksNoDeleteBeforeFinalization` and `TestUnstartedNodeBlocksNoReadBeforeFinalization` are the expected failures.

A listing still needs a quorum of each new group, because a newer map may have registered its holders. So does a video that entered such a group by an import, or because all others were full.
`TestListingSucceedsWithinFaultBudgetBeforeNodesOfNewGroupsStart` is the expected failure.
