# Intact or new nodes count as unsynced, so one dead machine blocks their groups (open)

**Found** by independent tests of storage and of membership.

**Symptom.** With one machine down, groups serve nothing until an operator acts: after a start with late mounts on every node, after growth under a format permit, and after the removal of a cell that never started.

**Cause.** In each case all nine candidates are unsynced, although none has lost a tombstone. Such a group needs an answer from every candidate.

**Not fixed.** A node would have to prove that its records are intact, or that its group is new. [An earlier change of this rule](quorum-of-absent-volumes.md) served deleted videos.

**Tests.** `TestValuesReturnWithIntactVolumeThatIsMountedLate`, `TestNewGroupServesWhileOneAddedNodeNeverStarts` and `TestGroupOfUnstartedCellServesAfterRemovalWithOneMachineDown`, all expected failures.
