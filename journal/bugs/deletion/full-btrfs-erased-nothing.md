# A full copy-on-write volume erased nothing

**Found** in the [runs on real file systems](../../disk-probes.md). Formatting then refused such file systems, but existing volumes still opened.
On a full btrfs of 300 MB, 13 of 14 deleted fragments stayed in their segment.

**Cause.** Zeroing the partial blocks of a record needs new blocks there, and the ballast covers only a few.

**Fix.** On btrfs a volume sets the no-copy-on-write flag of its directory, and compacts each segment that lacks it. All 14 fragments were then erased.
Refusing to open was rejected, because the data of every release must open.

**Still open** on ZFS, bcachefs, F2FS and NILFS2, for which nothing was built or run, and on a btrfs that is full before its segments are rewritten.
A larger ballast only postpones the failure. Compacting the segment instead would pass the test, but needs more free blocks than the erasure that has just failed. Replace such a disk with one that has ext4 or XFS.

**Cost.** The first start rewrites the segments of a btrfs volume. Its new files lose the checksums and compression of btrfs; the store has its own checksums.

**Tests.** `TestFullBtrfsVolumeErases`, which needs a mounted btrfs and so does not run in CI. `TestFullCopyOnWriteVolumeErases` is the expected failure.
