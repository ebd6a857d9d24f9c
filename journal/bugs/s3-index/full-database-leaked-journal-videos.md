# A full database disk made the writer upload journal videos without limit

**Found by** an independent test of the S3 gateway. An idle gateway uploaded 112 videos in 30 s.

**Cause.** Each election uploaded the pending segment and a marker again, before it repeated the transaction that failed. Only that transaction recorded their IDs.

**Fix.** The writer keeps the IDs of a pending batch's uploads in memory across its elections, for as long as the term and the batch are the same.

**Cost.** None. Each gateway uploads one copy.

**Tests.** `TestPendingBatchIsUploadedOnce`.
