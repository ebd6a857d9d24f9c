# Concurrent batch deletes stopped every S3 write, also after a restart

**Found by** an independent test of the S3 gateway, from a lead of a code review.

**Symptom.** After 24 requests had deleted 24,000 objects of 1,000 parts each, every write got `503`.

**Cause.** A batch counted only the keys of its deletions. To decode and sort the extents behind them took longer than PostgreSQL lets a transaction idle, and each later writer repeated the journaled batch.

**Fix.** The writer first asks the database for the lengths of the objects and parts that the queued requests read, and ends the batch at 4 MiB.
If that is within a `DeleteObjects`, the gateway submits the remaining keys again. To count the rows during the evaluation would still have loaded all of them for each batch.

**Cost.** A batch with more than four objects or uploads takes one more query, and one for each upload that it ends. A large `DeleteObjects` is no longer atomic, which S3 does not promise.
A batch that release 0.5.0 has already journaled is not split.

**Test.** `LargeDeletion` of `TestSQLiteConformance` and `TestPostgreSQLConformance`.
