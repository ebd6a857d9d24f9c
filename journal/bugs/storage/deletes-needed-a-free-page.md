# Deletes were refused on a disk without a free page

**Found** by package tests, during the fix of [deletes that used up the reserve](full-disk-refused-deletes.md).

**Symptom.** Every delete got `503` on a volume with 0 bytes free and no ballast. On volumes of 2 MiB with fragments of 33 bytes, the released ballast ran out before the deletes had freed a page.

**Cause.** A tombstone was always appended, so a delete took space before it freed any. Each headroom only postponed that, and another program can take any space that is freed.

**Fix.**

- A tombstone that cannot be appended overwrites the header of a record of its own video. The segment's erasure mark makes a start look for it.
- Tombstones therefore leave relocation at least four pages. With fewer, relocation takes only steps that free as many pages as they fill, and starts with the page of the write probe.
- The raise of the format version, which the new record needs, takes that page for its backup of `IDENTITY`.

**What failed.**

- The first version applied every such tombstone of a marked segment. That revived an expired one whose drop was in the log, and compacting that drop would have voided a live header.
- Coalescing keeps the last copy of a dropped tombstone. Two thirds of the holders drop theirs after 30 s, and each then kept its page. It now frees those that no checkpoint lists.

**Rejected.** Deleting the index frees enough, but its rebuild takes hours on a large disk, and needs the space again. Erasing the record before its tombstone exists could lose a video whose delete then fails.

**Result.** Nine nodes ran on tmpfs volumes without a ballast, while another process took every free page. All 1,851 deletes succeeded, and stayed in force after two kills of all nodes.
In the package test, the deletes of 33-byte fragments leave 600 kB of 2 MiB free.

**Cost.** One `fdatasync` per affected segment, and two fsyncs for its first mark. A start verifies the marked segments until a checkpoint fits.
A power loss that tears the header makes the node catch up. The segment does not grow, so a restore of only that file is noticed by the scrubber, and only while the index is kept.

**Limits.** Release 0.5.0 would miss the tombstone, so deletes need a free page until the upgrade is finalized. A copy-on-write file system cannot overwrite without space.
A node without a record of the video still needs space, and the delete of a hot video needs that node while a region is down. An independent test showed this: 100 of 100 such deletes failed.
Records under a page free space only if one page is free or wholly dead. With a single free page and fragments of 33 bytes, deleting half of the videos freed nothing, and deleting all freed 0.9 MB of 3 MiB.
With fragments of 200 to 6,000 bytes, deleting a quarter freed 56% to 108% of their bytes.

**Tests.** `TestDeletesSucceedWithoutFreeBytesOrBallast`, `TestDeletesOfTinyFragmentsFreeATinyVolume`, `TestDeletesFreeAVolumeWithoutFreeBytesOrBallast`, and those of `inplace_test.go`, among them `TestPowerLossAtEveryStepOfTombstonesInPlace`.
`TestDeletesOfSmallVideosFreeAFullDisk` counts the extent trees of ext4 again, with which 7 of 30 runs had failed.
