# Intact or new nodes counted as unsynced, so one dead machine blocked their groups

**Found** by independent tests of storage and of membership.

**Symptom.** With one machine down, groups served nothing until an operator acted: after a start with late mounts on every node, after growth under a format permit, and after the removal of a cell that never started.

**Cause.** In each case all nine candidates were unsynced, although none had lost a tombstone. Such a group needs an answer from every candidate.

**Fix.** A volume that is mounted late restores its node's claims, the controllers register the first disks of an added node, and the planner creates the groups of an abandoned cell again.
[The design](../../synced-without-a-quorum.md) has the safety argument and what failed.

**Cost.** A node that is added with new groups stores nothing until the controllers have its first heartbeat. The map has two more fields, which need format version 3.

**Found by the new random faults.** One of 250 seeds ended a move while its previous holder had a replica on an unmounted disk. That is the rule for a failed disk, so the oracle now counts the unmounted one as a fault too.

**Tests.** `TestValuesReturnWithIntactVolumeThatIsMountedLate`, `TestGroupServesAfterLateMountsWithOneMachineDown`, `TestNewGroupServesWhileOneAddedNodeNeverStarts` and `TestGroupOfUnstartedCellServesAfterRemovalWithOneMachineDown`.
For safety: `TestValuesDoNotReturnWithVolumeThatHasServedAlone`, `TestReplacedNodesOfNewGroupDoNotPassForNew`, `TestUnregisteredNodeAcknowledgesNoRecord` and `TestSeedsWithLateMountsAndNewGroups`.
