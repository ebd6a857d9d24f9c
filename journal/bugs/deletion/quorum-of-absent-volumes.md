# Nodes with absent volumes formed a tombstone quorum

**Found by** independent tests of storage and of the operator's tools.

**Symptom.** While all capacity volumes rebuilt their indexes or were not mounted, deleted videos were served, listings lacked every cold video, and the status had none at risk.
Old copies of a cluster began to serve deleted videos once the one machine with the tombstones was marked down.

**Cause.** Beyond the fault budget, a quorum holds if every tombstone that still exists has been pulled. That was taken to mean that all current candidates answer.
But an answering node may lack a volume, and a moving slot's previous holder may be silent.

**Fix.** A summary says whether a failed or opening volume may hold records of the group. That rule now needs a no from both holders of each unsynced slot, unless the previous one is removed.
The flag is per group, so a disk whose records were rebuilt long ago blocks nothing.

**Cost.** Beyond the budget, a group stays unserved until the disks are mounted, formatted with `--replace` or taken out of the configuration, and until a silent previous holder returns or is removed.
An unsynced node of an earlier release does not count for this rule.

**Tests.** `TestNodesWithAbsentVolumesFormNoQuorum`, `TestOldCopiesWaitForSilentPreviousHolder`.

## Still open: an absent disk that has only replicas

A running node that loses such a disk stays synced. A starting node cannot see what the disk held, so six candidates that start with newly failed fast disks block their group, which is one fault beyond the budget.
A fix that listed such volumes in `STATE` was undone, because it [served deleted videos](overflowed-tombstones.md).
`TestValuesSurviveStartWithoutVolumeOfReplicas` is the expected failure.
