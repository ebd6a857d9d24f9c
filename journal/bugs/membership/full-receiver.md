# A move waited for a receiver that had become full

**Found by** an independent test of membership.

**Symptom.** A drain or a repair waited without limit once a receiver ran out of space, although other nodes had room.

**Cause.** The planner looked at free space only when it chose a receiver. A slot lists two holders, and during a move each has a part of its records, so a third node cannot take over.

**What failed.** Reversing the move alone. The handoff back freed the receiver's space, and the planner, which keeps no state, chose it again: [5 of 9 modeled drains never ended](drains-that-never-end.md).

**Fix.** The planner divides the stored bytes in the heartbeats into a mean slot size. A node counts as full once its incoming slots, plus two, would exceed its free space. That ends the cycle, and prevents most overflows.
A move to a node with under a hundredth of the emptiest one's free space is reversed, if its source can keep the slot or pass it on. If the source has failed or is full, the receiver gives away its other slots, one at a time.

In a model with finite disks and slots of 20 to 180 units, one receiver lost most of its space after the plan. Without the last two rules all 60 runs of the test waited, and with them all end, in 39 to 52 moves for 36 slots.
None of 2,700 further runs cycled. All 900 ended where the disks had 1.6 to 2.6 times their data, and 892 of 900 at 1.25 to 1.65 times. With less, the region lacks the space.

**Cost.** A reversed move transfers its part three times. The leader plans after each report of free space while slots move. Rebalancing leaves a node about two slots of free space.

**Limit.** A repair still waited if the receiver's own slots freed no space. That is [partly fixed](repair-waited-for-full-receiver.md).

**Tests.** `TestMoveLeavesReceiverThatHasBecomeFull`, `TestMovesEndOnFiniteDisks`.
