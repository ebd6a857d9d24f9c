# One failed write counted as a dead disk

**Found** in the [runs with disk errors](../../disk-errors.md). After a failed fsync of 8 MiB, the volume failed at every start until a remount.
An independent test of storage suspected a twin: a bad sector in the last page of the active segment failed the volume.

**Cause.** ext4 returns `EIO` for each page of a failed write, and 2,048 pages exceed the limit of 1,024 bad sectors. Appends did not tell a bad sector from a dead disk.

**Fix.** The part of a segment after the checkpoint counts as one sector. An append that meets a bad sector goes to a new segment, and the old one is compacted.

**Cost.** A disk that reads its identity and index but not the log's tail now loses that tail to repair, where it failed before.

**Tests.** `TestUnreadableFailedWriteFailsNoVolume`, `TestBadSectorAtEndOfActiveSegmentFailsNoVolume`, both on the disk model.
