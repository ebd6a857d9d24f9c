# A lost drop kept the bytes of a deleted video

**Found by** an independent review of storage. A fast volume that was restored without `STATE` kept a deleted replica beyond `delete.erase_within`. Reads got `410`.

**Cause.** The replica and its tombstone were behind the checkpoints of different volumes. A start compared only the replayed videos across volumes, unless it rebuilt an index.

**Fix.** A start compares all videos if it has lost records, or lacks a recorded end of any log epoch. A corrupt last drop looks like a torn tail, so any gap starts the same comparison.
That one runs while the node serves, because a power loss can tear a tail on every node at once.

**Cost.** One scan of the indexes after such a start. A restart [repeats an interrupted scan](interrupted-scan-kept-deleted-bytes.md).

**Test.** `TestLostDropDoesNotReviveDeletedReplica`.
