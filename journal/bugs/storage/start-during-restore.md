# A node that started during the restore of a segment kept deleted bytes in it

**Found** by an independent test of the storage fixes. Up to 28 of 40 deleted videos stayed in the file, while `explain` called them erased. None was served.

**Cause.** A start opens a copied volume at once, and later looked only for new file names, not for files that had grown.

**Fix.** The probe of a copied volume also compares the sizes of the 64 segments that were modified last with those that it has replayed. If one has grown, the volume fails, waits for the restore to end, and is rebuilt.
If the restore outlasts the process, the next start finds a segment that is longer than the index says, and compacts it.

**Rejected.** Waiting for unchanged files at each start of a copied volume would delay every restore by 12 s, and miss a longer pause.

**Test.** `TestSegmentThatIsRestoredAcrossTheStartIsErased`.
