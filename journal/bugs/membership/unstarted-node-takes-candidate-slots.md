# With a region down, writes fail until an added node runs (open)

**Found by** an independent test of client histories. With one link cut, 9 of 2,401 deletes and 4 of 2,405 uploads failed during six additions. With a region down and unstarted nodes in every region, up to all of them did. Release 0.5.0 fails too.

**Cause.** `cluster add` moves candidate slots to a node that has never run. A write counts only current holders, and needs all six outside a missing region.

**Tried and reverted.** Every added node [registered](../../synced-without-a-quorum.md), and its region and cell were rebalanced only afterwards. On processes, none of 3,365 uploads and as many deletes failed.
But the plan that adds new groups is the only one that can tell them from those with data. When the rebalancing may take either, [a small growth leaves the old nodes full](growth-left-new-nodes-empty.md) again:
from 10 to 18 nodes per region, one kept 87 slots with data instead of 60. `cluster add` also no longer showed how much would move, and the status had no moves for a moment after the node's start.

**Tried and reverted: the slots return.** While no node of a region sent heartbeats, the leader reversed the candidate moves to silent nodes that had completed no move, as a mark-down does after `repair.delay`.
On 12 nodes, 52 of 60 deletes had failed 15 s after the loss of a region, and then none did. An independent test found three faults:

- The restart of one controller silences its region for a moment, so the rule also fired in an ordinary growth.
- An unstarted node stays listed as the previous holder of a reversed slot, and then no longer looks unstarted. In the next outage, 9 to 18 of 40 deletes failed again.
- The planner panicked on a new group of an unregistered node.

It also did nothing for a cut link, and the previous holder lost its claim to be synced until it had pulled from a quorum.

**Reads, listings and demotions too.** A later test of client histories showed that a read quorum also needs a moving slot's receiver. With two unstarted nodes in a group, a region and one machine
that fail together exceed it: listings fail, and after a restart of the survivors 37 of 200 videos got `503`. Demotions fail without any fault. No record is lost.
The previous holder cannot count alone, because nothing tells a receiver that has never run from one that has acknowledged a delete and stopped.

**Left to try.** Give the planner the size of each group. Or let a previous holder acknowledge for an unregistered receiver, and make the registration a new version of the group.

**Tests.** `TestDeleteSucceedsWithRegionDownBeforeAnAddedNodeStarts` and `TestRestartedNodesServeWithinFaultBudgetBeforeAnAddedNodeStarts` are the expected failures.
