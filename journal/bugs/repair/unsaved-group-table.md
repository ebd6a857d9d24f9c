# A failed save of the group table was never repeated

**Found by** an independent test of the operator's tools.

**Symptom.** A node that had caught up while its disks were full, or that had over about 20,000 groups, counted as replaced again after a restart. With the budget spent, nothing was readable.

**Cause.** The table ignored the error of a save, on the assumption that the volume had failed and lost the value. All values together were limited to 1 MiB.

**Fix.** The table keeps the error, logs it, and repeats the save every second. The limit is 11 MiB, which holds 65,536 slots with every flag set.
A review of the other discarded errors found two more: a failed save of the peers' sequence numbers forgot that they had changed, and the mark of a returned volume was removed before the table was saved.

**Rejected.** A compact encoding of the table, which an earlier release could not read after a rollback.

**Cost.** With 65,536 groups on one node, each write of `STATE` is about 5 MB per volume.

**Tests.** `TestFailedSaveOfGroupTableIsRepeated`, `TestLargestGroupTableIsSaved`.
