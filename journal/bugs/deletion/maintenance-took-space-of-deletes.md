# Maintenance took the space that deletes need

**Found** while looking into one failure of an independent test of histories: after nodes were added to a cluster with full disks, 23 of 40 deletes got `503`, in 1 of about 20 runs.

The suspect was the write of a new token to `STATE`, which may use the last free space. But no volume fails or joins in that test, so it writes none.
The deletes of each volume there depend on one page of ballast, and two other writers could take it:

| Cause | Fix | Test |
| --- | --- | --- |
| A compaction copied records until the disk was full, and could then neither write its checkpoint nor unlink the segment | It starts only with space for the live records and the checkpoint | `TestCompactionThatCannotFinishLeavesSpaceForDeletes` |
| Every 3 s the volume allocated its ballast again, and only then found that no space remained | It measures the free space first | `TestBallastIsNotAllocatedFromLastFreeSpace` |

Both are shown in package tests. The failure on processes had [another cause](../storage/new-volume-lacked-ballast.md).

**Limits.** Both checks use `statfs`, which does not show every quota. A damaged segment is compacted regardless, because its records may only need to be dropped.

**Cost.** One `statfs` per compaction.
