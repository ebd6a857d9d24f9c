# Deletes of small videos used up the reserve, and were then refused

**Found** by an independent test of the storage fixes.

**Symptom.** Videos of 2 kB had filled disks of 16 MiB. After an eighth of them were deleted in random order, every volume had 0 bytes free, and all further deletes got `503`, also after a restart.

**Cause.** Tombstones, drops and checkpoints could take the last byte. Compaction then lacked space, and coalescing found no page that held only dead records.
Compaction also lost space: below about 12% of garbage, its checkpoint took more than it freed, and Pebble had no space to merge the tables.

**Fix.**

- Coalescing relocates the live records between dead ones in steps, and punches a hole behind each step. That needs a few pages and no checkpoint.
- Other writes leave a headroom to tombstones, and tombstones leave one to relocation. A tombstone waits for reclamation instead of taking that.
- Tombstones that free nothing on a volume leave more. On ext4, the abort markers of refused uploads had otherwise taken both headrooms.
- The ballast grows with the number of records, so that it covers both when another program fills the disk.
- Checkpoints stop once their unmerged tables would take what deletes free. Superseded records then get no drop, which would split the runs.

**Rejected.** A tombstone that overwrites a dead header needs no space, but frees none, and release 0.5.0 would not replay it.

**Cost.** The ballast takes up to 12 bytes per record, plus 64 KiB. A delete on a full disk can wait 2 s. While checkpoints stop, a restart replays a longer tail and verifies the relocated segments.

**Limits.** Each emptied segment keeps one page until a checkpoint. With fragments of 33 bytes on a disk of 6 MiB, whose segments have 96 KiB, all 17,160 deletes succeeded, but freed only 0.4 MB.
Deletes were still refused where the extent trees of ext4 took the headroom, on a disk without a ballast, and with tiny fragments. [Tombstones in place](deletes-needed-a-free-page.md) ended that.

**Tests.** `TestDeletesOfSmallVideosFreeAFullDisk`, `TestRestartCountsNoRelocatedRecordWhoseCopyIsErased` and `TestCorruptCopyOfRelocatedTombstoneClearsValues`.

**After a rollback.** Release 0.5.0 read every live record and tombstone of a relocated volume without a checkpoint. It cannot see that a `void` record covers an unlogged drop, so it logged 44 of 90 evicted records as corrupt when it removed them again.
Avoiding that would need either no coalescing before the upgrade is finalized, which refuses deletes, or a rebuild of the index by 0.5.0, which takes hours on a large disk. Neither is worth a log line.
