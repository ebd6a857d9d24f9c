# A repair waited for a receiver that stayed full (partly fixed)

**Found** during the fix of [moves to a full receiver](full-receiver.md).

**Symptom.** A node failed, and one receiver of its slots became full. Other files took whatever that receiver freed. Its videos stayed degraded, even after `cluster remove` of the failed node.

**Cause.** A slot lists two nodes. The move could not return to its failed source, and the receiver had to stay listed for the records that it had.

**Fix.** The failed node leaves the list instead, and the receiver becomes the source of a move to a node with space. That node gets the receiver's records by handoff, and rebuilds the rest as it would on an empty disk.
So no record that a read can reach leaves the list.

**Rejected.** Replacing the receiver would hide fragments that a demotion has counted during the move.

**Result.** On 21 processes at width 4 with one full disk, all moves ended within 100 s of the removal. Without the fix, 7 moves and 39 degraded videos remained.

**Still open** for the candidate slots of a node that is down but not removed. It may have the last replica of an upload, and only the other candidates' summaries can exclude that, which the planner does not have.
They report that today only if the receiver is down or draining, because the map does not show that a node is full. `cluster remove` of the failed node ends the wait.

**Cost.** A failed node that returns serves no read of such a slot. It hands off its fragments, as after a finished repair.

**Tests.** `TestRepairIsPassedOnByReceiverWhoseDiskStaysFull` and `TestRepairEndsBesideReceiverThatStaysFull`. `TestRepairLeavesReceiverWhoseDiskStaysFull` is the expected failure.
