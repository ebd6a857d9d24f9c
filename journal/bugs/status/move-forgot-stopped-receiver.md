# A reassigned move hid a stopped node with a last replica

**Found by** an independent review of [the fix for a stopped last holder](move-forgot-stopped-last-holder.md). A node took uploads while it received a drained node's slots.
The other five primaries got new disks, and it stopped during their repair. After `repair.delay` the status was `HEALTHY`, listings omitted its videos, and its removal was accepted and lost them.

**Cause.** A slot lists two holders. When the new one was marked down, a third node took its entry, so nothing waited for it any more.

**Fix.** A slot cannot list a third node, so neither holder of a candidate slot is replaced while its receiver is down. The move ends first, once the others form a video quorum without the previous holder. That end waits for no repair.

- The slot goes back to a draining previous holder, as it already did to an active one. Any candidate ends that move, and the drain resumes. If it is nearly full and the receiver returns first, the original move resumes.
- If both holders are down, any other candidate ends the move. The receiver then becomes the previous holder of the next one.
- If the previous holder is removed, the down node takes its entry.

The removal of a down node checks every group of its cell.

**What failed.** At first the draining node repaired every record before it ended the move, so the drain of a full one never ended.
Giving that node's slot to a third one lost 4 and 3 of 600 videos again. A third entry needs a map format that older nodes cannot read.
An independent review then found two stalls within the fault budget: no deferred move started during any region's outage, and a draining node on a full file system could not end its move.
The slots of failed nodes in other regions now move, and any candidate ends that move (`TestOtherCandidatesEndReversedMoveOfDrainingNode`).

**Cost.** The repair of such a slot starts two map changes later. Without that quorum, or during a mass failure of its region, a slot whose holders are both down gets no receiver.
Nodes of 0.3.0 or older end no move this way, so during an upgrade it may wait for the upgrade of a candidate.

**Tests.** `TestReassignedMoveKeepsStoppedReceiverWithLastReplica`, `TestListingCoversStoppedReceiverAfterPreviousHolderReturns`, `TestListingCoversStoppedReceiverOfFullPreviousHolder`,
`TestListingCoversStoppedReceiverAfterLossOfDrainingHolder`, `TestDrainEndsAfterItsReceiverIsMarkedDown`,
`TestSlotIsRepairedWithinFaultBudgetAfterItsReceiverIsMarkedDown` and `TestFullDrainingNodeHoldsSlotOnlyWhileReceiverIsDown`.
`TestFailureOfTheNewNodeKeepsThePreviousOneListed` and the invariants of random changes required the bug, and now require these slots exactly.
