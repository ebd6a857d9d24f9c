# A node that started without its blob files reported nothing

**Found by** an independent test of disk faults, which removed the blob files of a killed node. Repair restored the replicas, but no log line or counter pointed at the disk. A missing segment was logged and not counted.

**Cause.** A start skips a link record without a blob, and drops such a replica from the index. Both are normal after a crash, because the blob of a dropped replica is unlinked before the next checkpoint.

**Fix.** The start logs and counts a missing blob unless a later record of the log drops, replaces or deletes its replica. A full disk cannot log a drop, so reclamation now sets the
erasure mark of the identity file before it unlinks a blob in that state. A segment that the replay needs and does not find counts as one record.

**Rejected.** Counting every damaged log: `test/e2e` expects no count from a restart on bad sectors whose records have intact copies.

**Limits.** Missing blobs are not reported during a rebuild, which meets old link records whose drops were never logged, nor on a volume with the mark or without its ballast.
A second crash before the next checkpoint counts a loss again. By the code, a full disk can still cause one false count: if the mark could not be set, or release 0.5.0 unlinked the blob, and the ballast was restored before the next checkpoint.

**Cost.** One `fchmod` and fsync between two checkpoints, on a full disk only. A map entry for each replayed replica or tombstone during a start.

**Tests.** `TestStartCountsOnlyLostBlobs` and `TestStartCountsLostSegment`.
