# A full receiver passed a repair to a node that had never started

**Found** by an independent test of repairs.

**Symptom.** A node was added and not started, another was removed, and the disk of a receiver filled. Four slots then moved to the added node, and 27 and 37 videos stayed degraded in two runs, although registered nodes had space.

**Cause.** The planner preferred registered receivers only for a slot of a failed node. The full receiver is serving, so the added node won with the largest deficit. The move was not withheld, because the slot was already moving.

**Fix.** The preference also applies to the slots of a node that is out of space, and `tryPassSlotOn` refuses an unregistered receiver. In the same run, every move then ended.

**Cost.** If only an unregistered node could take the slot, the repair stays with the full receiver until that node registers or space is freed.

**Test.** `TestRepairIsPassedOnOnlyToRegisteredNodes`.
