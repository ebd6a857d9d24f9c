# A failover, a second rebuild or a lost page left a rebuild's tables incomplete

**Found by** an independent test of the S3 index's recovery. After a failover during `rebuild`, 957 of 3,000 names were missing, and after two overlapping rebuilds 2,296 of 8,000, with exit code 0. With a damaged page, `rebuild --replace` destroyed an intact database that `fsck` had passed.

**Cause.** A rebuild dropped the tables first, committed each group by itself, and certified whatever tables it found at its end. `fsck` read only headers.

**Fix.** A rebuild is one transaction, which first checks that the database is as it was before the listing. `fsck` reads every payload. Staging tables would have needed a lock, a check of the server and a cleanup, all of which the transaction gives.

**Cost.** Space for both the old and the new tables, and a write-ahead log of that size on SQLite. The segments of a group are merged, because PostgreSQL keeps every version of a usage row until the commit.

**Tests.** The conformance case `FailedRebuild`, and `TestOverlappingRebuildsKeepTheFirstResult`.
