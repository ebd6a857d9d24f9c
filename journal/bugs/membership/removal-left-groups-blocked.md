# Groups stayed blocked after the removal of lost nodes

**Found by** an independent test of membership changes. At width 4 it destroyed 3 of the 4 machines of each region, added 9, and [removed the lost ones](lost-nodes-could-not-be-removed.md).
28 of 48 groups never caught up, and refused uploads, although the cluster was empty. The removal had also ended the option of `--replace`.

**Cause.** A deadlock. The addition started moves from the surviving nodes, and each such slot occupies two machines. So the slot of a removed candidate found no free machine.
Without a holder of that slot that answers, no receiver synchronizes beyond the fault budget, so no move ended and freed a machine.

**Fix.** In a group that lacks more candidates than the budget, the planner starts no move from a running node while a silent node of that region holds a slot.
The leader now passes the silent nodes to its own plans too, and plans again when they change.
Moves that began before the loss can still occupy the machines. The controllers then refuse the removal, and name the remedies: another machine, or `--replace`.

**Rejected without a trial.** Not counting a removed holder as hiding records, in `hasRecordQuorum`. A node with an old map could then have a quorum alone, and serve deleted videos.
Giving the receiver of a started move to another slot would drop a holder that may have acknowledged tombstones.

**Cost.** Drains and rebalancing wait in such groups, where few moves could end anyway. The leader computes one more plan whenever the set of silent nodes changes.
The planner does not know which receivers have synchronized, so it may refuse a removal until a move that can end has ended.

**Tests.** `TestAdditionAfterLossReservesMachinesForLostSlots`, `TestRemovalThatWouldDeadlockIsRefusedUntilMachinesAreAdded`, `TestDrainInBlockedGroupsWaitsUntilSilentNodesReturn`
and `TestLeaderDefersMovesOfBlockedGroupsUntilSilentNodesReturn`.
