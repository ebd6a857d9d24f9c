# The end of a move hid an unmounted disk with a last replica

**Found by** an independent review of [the fix for a stopped last holder](move-forgot-stopped-last-holder.md). Five primaries got new disks, and the sixth restarted without the disk that had the last replicas.
After a drain or `repair.delay`, the status and listings omitted those videos, and the node's removal was accepted and lost them.

**Cause.** That fix covered only a silent previous holder. One that answered handed off what its working disks had, and ended the move.

**Fix.** A candidate with a failed disk ends its move only if the others form the quorum that the status requires, and the new holder applies that rule whether or not the previous one answers.
The removal of a node with a failed disk checks every group of its cell, because that disk may also have a fragment that a read needs.
So does that of a silent node: a second review stopped the drained node first, which hid its failed disk.

**Cost.** Beyond the fault budget, or early in an upgrade, such a drain waits until the disk is mounted or replaced, or the node is removed with `--accept-data-loss`.

**Tests.** `TestMoveKeepsLastHolderWithUnmountedVolumeInGroup`, `TestRemovalOfDrainedNodeWithUnmountedFragmentIsRefused` and `TestDrainOfNodeWithFailedVolumeEndsWithinFaultBudget`.
