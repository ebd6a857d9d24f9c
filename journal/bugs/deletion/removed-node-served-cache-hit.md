# A removed node served a cached video after it had reported its removal

**Found by** `TestOutdatedNodes`, which failed in 2 of 12 runs on busy cores: `/healthz` gave `503`, and the next read gave `200`.

**Cause.** The cache was closed only after the new map was visible and the group state had been saved, which waits for a disk.

**Fix.** `CheckMembership` closes the cache before it returns the error, and a map change closes it before the save. It costs nothing on a node that is not removed.

**Test.** `TestRemovedNodeClosesCacheBeforeReportingRemoval`.
