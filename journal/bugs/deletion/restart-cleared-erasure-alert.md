# A restart cleared the alert for overdue erasure

**Found** by an independent test of histories. After a restart, a dead volume with deleted bytes did not count as overdue for another `delete.erase_within`.

**Cause.** The time of the failure was kept only in memory.

**Fix.** A volume that a start cannot open counts as overdue at once. Storing the time was rejected: the node's values vanish when a volume is lost.

**Cost.** The alert can fire early for a disk that failed shortly before a restart. A volume that hangs while it opens still counts from the start.

**Tests.** `TestRestartKeepsFailedVolumeOverdue`.
