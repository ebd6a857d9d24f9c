# A failed S3 upload made an export fail, although collection was paused

**Found by** an independent test of the S3 gateway. Uploads of several extents with a wrong checksum failed 6 of 6 exports, and a restart of PostgreSQL 1 of 3.

**Cause.** A gateway deleted the extents of a failed upload at once. An export cannot tell that from the deletion of an extent that a name needs.

**Fix.** While collection is paused, the gateway leaves them.

**Cost.** They stay until `fsck --delete-orphans`, and the export copies them.

**Tests.** `TestFailedBodyLeavesItsExtentsOnlyWhileCollectionIsPaused`, `TestUnsubmittedExtentStaysWhileCollectionIsPaused`.
