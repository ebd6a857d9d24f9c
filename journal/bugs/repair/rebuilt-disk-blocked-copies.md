# One rebuilt disk kept a copied cluster from serving

**Found by** two independent reviews of [the rule for absent volumes](../deletion/quorum-of-absent-volumes.md), before its release.

**Symptom.** A disk failed and was rebuilt, and then all nine nodes were copied. With every node running, 120 of 120 videos were unreadable, and the status advised starting an empty list of nodes.

**Cause.** A copy counts as having lost records of every group. Beside a failed volume, that was taken to mean that the volume may hold them.

**Fix.** A copy remembers that the original had accounted for every loss. It forgets this when another volume fails, or when a peer proves the copy old. If every node answers, the status points to the failed disks.

**Cost.** A copy cannot know that the disk served again after the copy was made. That hides a tombstone only if no other disk of the group's candidates still has it.

**Tests.** `TestRebuiltVolumeDoesNotBlockCopiedCluster`, `TestCopyDiscountsOnlyVolumeThatWasRebuiltBeforeIt`, `TestBlockedCopiesBlameDisksIfEveryNodeAnswers`.
