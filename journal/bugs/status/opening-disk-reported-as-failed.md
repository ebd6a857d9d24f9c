# The status advised replacing a disk that was still opening

**Found by** an independent reading of the storage code.

**Cause.** A volume that takes over 3 s to open, as in a rebuild of its index, counts as failed until it serves. The status said "A disk has failed", and to replace it and restart the node.

**Fix.** The finding says that the disk is still opening, and to wait. Its code, the disk's state and `coralreel_disk_failed` are unchanged, because a disk that hangs while it opens looks the same and must raise the alert.

**Test.** `TestOpeningDiskIsNotToBeReplaced`.
