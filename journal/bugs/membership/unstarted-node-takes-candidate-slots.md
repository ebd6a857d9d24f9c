# With a region down, writes fail until an added node runs (open)

**Found by** an independent test of client histories. With one link cut, 9 of 2,401 deletes and 4 of 2,405 uploads failed during six additions. With a region down and unstarted nodes in every region, up to all of them did. Release 0.5.0 fails too.

**Cause.** `cluster add` moves candidate slots to a node that has never run. A write counts only current holders, and needs all six outside a missing region.

**Tried and reverted.** Every added node [registered](../../synced-without-a-quorum.md), and its region and cell were rebalanced only afterwards. On processes, none of 3,365 uploads and as many deletes failed.
But the plan that adds new groups is the only one that can tell them from those with data. When the rebalancing may take either, [a small growth leaves the old nodes full](growth-left-new-nodes-empty.md) again:
from 10 to 18 nodes per region, one kept 87 slots with data instead of 60. `cluster add` also no longer showed how much would move, and the status had no moves for a moment after the node's start.

**Fixed in part: the slots return.** While no node of a region sends heartbeats, the leader reverses the candidate moves to silent nodes that have completed no move or await their registration.
A mark-down does the same, but only after `repair.delay`, and not at all if the unstarted nodes make a mass failure. An ordinary growth is unaffected, because the rule needs a whole silent region.
A slot stays if its group has no read quorum, because the previous holder could then not synchronize it again, whereas a start of the receiver makes it count.
On 12 nodes, 52 of 60 deletes failed 15 s after the loss of a region, and now none. The moves start again when the region returns, and may then take new groups instead of those with data, as after a mark-down.

**Still open** for the seconds until the controllers notice the loss, while only a link between two regions is cut, and without a quorum of the controllers.

**Reads, listings and demotions too.** A later test of client histories showed that a read quorum also needs a moving slot's receiver. With two unstarted nodes in a group, a region and one machine
that fail together exceed it: listings fail, and after a restart of the survivors 37 of 200 videos got `503`. Demotions fail without any fault. No record is lost.
The previous holder cannot count alone, because nothing tells a receiver that has never run from one that has acknowledged a delete and stopped.

**Left to try.** Give the planner the size of each group. Or let a previous holder acknowledge for an unregistered receiver, and make the registration a new version of the group.

**Tests.** `TestCandidateSlotsReturnFromUnstartedNodesOnlyWhileARegionIsSilent` and `TestWritesResumeWithRegionDownOnceSlotsReturnFromAnUnstartedNode`.
`TestDeleteSucceedsWithRegionDownBeforeAnAddedNodeStarts` and `TestRestartedNodesServeWithinFaultBudgetBeforeAnAddedNodeStarts` are the expected failures.
