# A `stale` bucket did not use a slow or lagging standby

**Found by** an independent test of database outages. Without a primary, stalls of the standby during 5% of the time failed 83% of the uncached reads. If it lacked one batch of another bucket, all failed.

**Cause.** The rules for a standby assumed the primary as a fallback: a timeout of 250 ms, 5 s of avoidance after it, and every batch that the gateway has seen.

**Fix.** While the last poll is over 1 s old, such a bucket gives the standby 2 s, and never avoids it. It accepts a row if the batches that the standby lacks did not change that row.
The cache already kept the changed rows of the last 1.1 s, and now also their batches. Other buckets keep the former rules.

**Cost.** If the standby is silent too, an uncached read of such a bucket fails 2 s later.

**Test.** `TestStaleBucketIsServedFromASlowOrLaggingStandby`.
