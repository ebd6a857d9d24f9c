# A reassigned move hid a stopped node with a last replica

**Found by** an independent review of [the fix for a stopped last holder](move-forgot-stopped-last-holder.md). A node took uploads while it received a drained node's slots.
The other five primaries got new disks, and it stopped during their repair. After `repair.delay` the status was `HEALTHY`, listings omitted its videos, and its removal was accepted and lost them.

**Cause.** A slot lists two holders. When the new one was marked down, a third node took its entry, so nothing waited for it any more.

**Fix.** A candidate slot goes back to its draining previous holder, as it already did to an active one, and the drain resumes when that move has ended. If the previous holder is removed, the down node takes its entry.
The removal of a down node checks every group of its cell.

**Cost.** The draining node repairs the records that it had handed to the dead one, and hands them off again.
A second review showed that a full one cannot, so its drain never ended. Its slot now goes to a third node, as before (`TestSlotOfDownReceiverDoesNotReturnToFullDrainingNode`).

**Tests.** `TestReassignedMoveKeepsStoppedReceiverWithLastReplica` and `TestDrainEndsAfterItsReceiverIsMarkedDown`.
`TestFailureOfTheNewNodeKeepsThePreviousOneListed` and the invariants of random changes required the bug, and now require these slots exactly.

## Open: the previous holder is full, or down too

Only the previous one stays listed. Once it has handed its records off or is removed, the status, listings and a removal no longer wait for the other.
Leaving the slot where it is would end its repair after two ordinary deaths, and a third entry needs a map format that older nodes cannot read. Neither was built.
`TestListingCoversStoppedReceiverAfterPreviousHolderReturns` is the expected failure.
