# fsck stalled the writes of a SQLite gateway

**Found by** an independent test of the S3 gateway. With objects of 4,000 extents, writes waited 6 to 15 s, and some got `503`. Release 0.5.0 had no such delay.

**Cause.** The check of the server put each statement of a command into a transaction, and every transaction on SQLite took the write lock.

**Fix.** A statement that only reads runs in a deferred transaction on the pool for reads.

**Cost.** None.

**Tests.** `TestVerifiedScanOfSQLiteBlocksNoWrite`.
