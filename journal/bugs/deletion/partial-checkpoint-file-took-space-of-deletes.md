# A partial CHECKPOINT.tmp took the space of deletes

**Found by** a reading of the code, and confirmed by the fixer of storage with an injected `ENOSPC`.

**Cause.** A checkpoint starts with 64 KiB of free space, but `CHECKPOINT` exceeds that from about 1,600 segments. Its partial temporary file then kept the last free space, which is meant for tombstones.
No later checkpoint replaced the file, because each stopped at its check for free space. Only the writers of `STATE` and of the log epoch removed theirs.

**Fix.** The function that writes every such document removes the temporary file after a lack of space.

**Cost.** None.

**Test.** `TestCheckpointWithoutSpaceLeavesNoPartialFile`. The bug was not shown on processes, which takes hundreds of gigabytes per volume.
