# A full copy-on-write volume erased nothing

**Found** in the [runs on real file systems](../../disk-probes.md). Formatting then refused such file systems, but existing volumes still opened.
On a full btrfs of 300 MB, 13 of 14 deleted fragments stayed in their segment.

**Cause.** Zeroing the partial blocks of a record needs new blocks there, and the ballast covers only a few.

**Fix.** On btrfs a volume sets the no-copy-on-write flag of its directory, and compacts each segment that lacks it. All 14 fragments were then erased.
Refusing to open was rejected, because the data of every release must open.

On ZFS, bcachefs, F2FS and NILFS2, which have no such flag, the ballast holds one segment and a checkpoint, in random bytes. Once it is released, the volume compacts a segment in place of erasing it, which returns that space.
Any volume also compacts a segment whose erasure lacks space. On a full btrfs of 300 MB with the flag cleared, all 28 deleted fragments were erased, and without the larger ballast the test failed. None of the four file systems was run.

**Still open** if other files have taken the reserve before the volume could allocate that ballast, or rewrite its btrfs segments. The first and last block of a dead record also hold its live neighbors.
So any erasure that keeps those must write a block, and the file system has none. Free some space, or replace the disk with one that has ext4 or XFS.

**Cost.** The first start rewrites the segments of a btrfs volume. Its new files lose the checksums and compression of btrfs; the store has its own checksums.
On the other four, the ballast takes up to half of the reserve.

**Tests.** `TestFullCopyOnWriteVolumeErases` and `TestBallastOfCopyOnWriteVolumeHoldsACompaction`. `TestFullBtrfsVolumeErases` and `TestFullVolumeWithCopyOnWriteSegmentsErases` need a mounted btrfs, and so do not run in CI.
`TestFullCopyOnWriteVolumeWithoutBallastErases` is the expected failure.
