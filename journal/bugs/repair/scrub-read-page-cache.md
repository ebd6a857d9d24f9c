# Verification read the page cache

**Found** by an independent test of storage, which flipped bits on a loop device. The scrubber found 0 of 60 corrupt replicas, and the videos were lost at the next mount.

**Cause.** Only the reconciliation of duplicates evicted pages first. The scrubber, the checks before a release or a handoff, and a repeated write used buffered reads.

**Fix.** Every verification reads with `O_DIRECT`. Where the file system lacks it, or `statx` says that it is ignored, the file's pages are evicted.
Eviction everywhere was rejected: each small record would have removed a whole segment from the cache.

**Cost.** A demotion reads its fragments back from the device. A repeated write of a record costs a device read. The scrubber reads an uncached replica twice.

**Tests.** `TestVerifyReadsPastPageCache`, `TestRepeatedPutReadsPastPageCache`. `TestVideoLifecycleStaysWithinBudget` now expects the one read.
