# Two repairs to full receivers waited for each other

**Found** by following a lead from the fix of [a repair to a full receiver](repair-waited-for-full-receiver.md).

**Symptom.** Two of a region's seven nodes failed and were removed, and two receivers of their slots became full. In 4 of 4 runs at width 3, 2 to 7 moves were still pending after 70 to 200 s, and up to 23 videos stayed degraded.

**Cause.** Passing a slot on counts as a voluntary move, and no such move of a candidate slot starts beside another. In a group with both repairs, each was the other's reason to wait.

**Fix.** Passing a slot on ignores the repairs whose receivers are out of space. It adds no moving slot, and the second repair still waits until the first has ended. The moves then ended in 4 of 6 runs. A fifth saw no move for an instant, and so stopped with two pending.

**Still open.** In the sixth, a slot was moving from one full node to the other. That can start if the nodes report their free space at different times. Each has a part of the records, and a slot lists only two nodes,
so neither a reversal nor a third receiver helps. The receiver gives away its other slots, which ends the move unless other files take that space, as the injected fault does.

**Tests.** `TestTwoCandidateRepairsLeaveFullReceivers`, and the expected failure `TestMoveBetweenTwoFullNodesLeavesItsReceiver`.
