# Intact or new nodes counted as unsynced, so one dead machine blocked their groups

**Found** by independent tests of storage and of membership.

**Symptom.** With one machine down, groups served nothing until an operator acted: after a start with late mounts on every node, after growth under a format permit, and after the removal of a cell that never started.

**Cause.** In each case all nine candidates were unsynced, although none had lost a tombstone. Such a group needs an answer from every candidate.

**Fix.** A volume that is mounted late restores its node's claims, the controllers register the first disks of an added node, and the planner creates the groups of an abandoned cell again.
[The design](../../synced-without-a-quorum.md) has the safety argument and what failed.

**Cost.** A node that is added with new groups stores nothing until the controllers have its first heartbeat. The map has two more fields, which need format version 3.

**Found by the new random faults.** One of 250 seeds ended a move while its previous holder had a replica on an unmounted disk. That is the rule for a failed disk, so the oracle now counts the unmounted one as a fault too, but only while a slot moves away from its node.

**Tests.** `TestValuesReturnWithIntactVolumeThatIsMountedLate`, `TestGroupServesAfterLateMountsWithOneMachineDown`, `TestNewGroupServesWhileOneAddedNodeNeverStarts` and `TestGroupOfUnstartedCellServesAfterRemovalWithOneMachineDown`.
For safety: `TestValuesDoNotReturnWithVolumeThatHasServedAlone`, `TestReplacedNodesOfNewGroupDoNotPassForNew`, `TestUnregisteredNodeAcknowledgesNoRecord` and `TestSeedsWithLateMountsAndNewGroups`.

## Growth in two steps

An independent test ran `cluster add` and then `cluster grow`, both before the nodes started with a permit. With one of them missing, 35 and 39 of 120 uploads failed, because only the change that added a node marked it.

**Undone: marking every added node.** An independent test lost the controllers' quorum between `rebuild-region` and the start of the new nodes, and all 40 uploads and 40 deletes failed until it returned.

**Fix.** The change that creates the groups marks each of their holders that sends no heartbeat and has only slots that are still moving to it. Such a node may have acknowledged records of those slots,
so a registration now proves less: it covers the node's unmoved slots, and its other groups count as having lost records. The node may also start with the map of the addition, which has no mark.
So all empty disks draw an ID, and their heartbeats carry it until they have confirmed their map. A rebuilt region still needs no controller. A plain addition [has since got the mark too](../membership/unstarted-node-takes-candidate-slots.md).

**Cost.** A node that gets groups this way needs the controllers once, like one of `cluster add --grow`. After its registration, a node compares the videos of a moving slot even if the previous holder is complete.

**Tests.** `TestNodesThatGetGroupsInALaterChangeAreRegistered`, `TestGroupOfALaterGrowthServesWhileOneAddedNodeNeverStarts` and `TestLateRegistrationCoversOnlyNewGroupsOfItsDisks`.

**Still open.** A node that gets its groups before an upgrade is finalized gets no registration, because release 0.5.0 cannot decode the mark. A recovery of the controllers clears the mark too.
`TestNodesThatGetGroupsBeforeFinalizationAreRegistered` is the expected failure.

**Tried: refusing that growth.** The planner refused a change that gives new groups to unstarted nodes below format version 3. On processes, 9 nodes of release 0.5.0 were upgraded without finalization,
and 12 were added, of which one never started:

| Build and procedure | Result |
| --- | --- |
| Without the refusal: `add --grow`, and a format permit | 49 of 120 uploads and the listing failed |
| Without the refusal: `add --grow`, and `--initialize`, as in the runbook | All succeeded |
| Without the refusal: `add`, a format permit, and `grow` once the missing node was down | All succeeded |
| With the refusal: the runbook | `cluster add --grow` failed |

The controllers cannot know how the nodes will be formatted. So the refusal ends a safe procedure of release 0.5.0's manual, and a cluster that is filling up would have to give up its rollback to grow. It was not kept.
A mark in a field that release 0.5.0 can decode would prove nothing, because an added node may still run that release, and acknowledge records without a registration.
