# A deleted video was served without the fast disks that had its tombstones

**Found by** a review of the fix for [failed fast disks](quorum-of-absent-volumes.md). Every holder's capacity disk refused writes during a delete. The nodes then started
with those disks working and their fast disks failed, and served the video.

**Cause.** With that fix, `STATE` listed each fast volume that had no tombstone, and a start did without such a volume. A tombstone that overflowed to it had to withdraw the entry
from the capacity volumes. But tombstones overflow exactly when those cannot be written.

**Fix.** That fix is undone: any absent volume may have tombstones.

| Rejected | Reason |
| --- | --- |
| Record the overflow in preallocated space | It helps only a full disk, whose `STATE` was already removed. A failed, read-only or stalled disk keeps the bytes of a run without the delete |
| Refuse a tombstone whose overflow cannot be recorded | Deletes would fail with a region and one capacity disk down, which is within the fault budget |

**Cost.** Six candidates that start with newly failed fast disks block their group again. That exceeds the budget, and the answer is 503.

**Tests.** `TestAbsentFastVolumeWithTombstoneClearsValues`, `TestDeletedVideoIsNotServedWithoutFastDisksOfItsTombstones`.
