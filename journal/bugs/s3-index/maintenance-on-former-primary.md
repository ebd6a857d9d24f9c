# Maintenance followed the pool to a former primary

**Found by** an independent test of the S3 index. While the primary restarted, `fsck --delete-orphans` deleted the extents of 1,000 of 2,500 objects, and a checkpoint copied rows that undid 150 writes. Both exited with 0.

**Cause.** Only requests checked which server answered. The pool continues with the next writable host.

**Fix.** `verifiedDatabase` checks the server, the database and the sequence in the transaction of each statement. `fsck`, checkpoints, collection, expiry and `replace-markers` get no other handle. The writer also checks each orphan, and releases it in a batch.

**Cost.** Three more round trips for each statement of those tasks. On SQLite each takes the write lock, for one page of 1,000 rows at most.

**Tests.** `TestMaintenanceFailsOnAFormerPrimary`, and the conformance case `WriterDecidesOrphans`.
