# An interrupted scan kept the bytes of a deleted video

**Found by** the author of the [scan after a gap in the log](lost-drop-kept-deleted-bytes.md), who recorded it as a limit. It breaks `delete.erase_within`: a replica whose drop was corrupt stayed beside its tombstone.

**Cause.** Only a replay finds the gap. Once a checkpoint had passed it, a restart during the background scan did not start that scan again.

**Fix.** A checkpoint stores the existing flag `NeedsReconciliation` until the scan has succeeded.
Setting and clearing that flag in memory was rejected, because the scan would then also clear a request that stands for an unlogged drop on another volume.

**Cost.** A start from a checkpoint that was written during the scan compares the indexes before it serves. No format has changed.

**Test.** `TestInterruptedScanAfterLogGapIsRepeated`. The bug was not shown on processes, where the scan would have to outlast a checkpoint.
