# Erased fragments counted again after a restart

**Found by** an independent test of histories. Full nodes handed off fragments and restarted, and their slots returned. Repair rebuilt nothing, the status was `HEALTHY`,
and the loss of a region plus two machines destroyed 32 to 39 of 120 videos.

**Cause.** A full disk cannot log a drop, so the drop changed only the index in memory. Erasure then punched the payload before any checkpoint had the drop. A restart loaded entries that pointed to holes.

**Fix.** While any drop is in neither the log nor a checkpoint, erasure first sets and syncs the sticky bits of `IDENTITY` and the segment, which needs no space. An opening volume verifies each such segment, and removes the erased records before it serves.
The bit is cleared once every drop is durable.

| Rejected | Reason |
| --- | --- |
| Remove unlogged drops, or erase only after a checkpoint | Nothing would free space on a full disk, so moves would not end and deleted bytes would stay |
| Rebuild the index at the next start | It reads the whole volume before serving, and its checkpoints need space |
| Verify in the background, as the first version did | The erased records counted until the audit reached them, and were then reported as corrupt |
| Mark only the segments | Every start would read the inode of every segment before serving |
| A marker file, or a rename | The first needs an inode, and the second hides the segment from earlier releases |

**Cost.** Three fsyncs per such segment. After a restart on a disk that stayed full, the volume serves only once it has read the marked segments.

**Rollback.** Earlier releases ignore the bit, and an independent review lost 14 to 16 of 64 videos after a rollback to 0.3.0. So a marked volume also has a hard link in `index/` whose name Pebble rejects.
This release hides it from Pebble, and earlier ones rebuild the index. A file system that refuses even the link keeps that risk, so roll back no node whose disk is full.

**Tests.** `TestErasedRecordOfUnloggedDropIsNotCountedAfterRestart`, `TestEarlierReleaseCannotOpenIndexThatListsErasedRecords`.
