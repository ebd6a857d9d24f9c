# A full disk of small videos stayed full after their deletion

**Found** by an independent test of storage.

**Symptom.** After uploads of 6 kB had filled the disks and every video was deleted, all capacity disks had 0 bytes free, also after a restart.

**Cause.** Erasure keeps each header, so it frees no block of a small record. Compaction unlinks a segment only after a checkpoint, and the tombstones and drops had taken the space for one.

**Fix.** After a compaction has lacked space, the volume coalesces each run of adjacent dead records into one `void` record, and punches a hole over it. That allocates nothing, and the log stays contiguous, so release 0.5.0 can replay it. A start after unlogged drops removes the index entries within such runs.

**Rejected.** Reserving space for the checkpoint would not help a disk that is already at 0 bytes. Unlinking a dead segment without a checkpoint would make the log look truncated.

**Cost.** A crash on a full disk with unlogged drops may add one scan of that volume's index to the start.

**Limit.** A run must contain a whole page, so isolated deletions of records under 8 kB freed nothing until [live records were relocated too](full-disk-refused-deletes.md).

**Tests.** `TestDeletesFreeSpaceWithoutCheckpoint`, `TestRestartCountsNoEvictedRecordWhoseHeaderIsFreed`.
