# A restart during an index rebuild left the node unsynchronized

**Found by** an independent test of storage.

**Symptom.** With the budget spent, two nodes that restarted while they rebuilt an index never served again, and all 32 cold videos got `503`.

**Cause.** A start without a late volume marks the state incomplete. The mark was on disk, but the list of the volumes that could lift it was in memory.

**Fix.** `STATE` lists the awaited volumes, and the join of the last one removes the mark.
A rebuild that has skipped a corrupt record now removes its volume's `STATE` before a checkpoint, since the next start would not meet that record again and would call the volume intact. No test covers that step.

**Cost.** None measured.

**Test.** `TestLateVolumeCompletesValuesAfterRestarts`.
