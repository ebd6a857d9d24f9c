# `fsck` failed on adjacent objects with many parts, and their deletion took minutes

**Found by** an independent test of the gateway's limits. With 500 adjacent objects of 10,000 parts, `fsck` took 3.6 GB, and PostgreSQL ended its idle transaction.
`DeleteObjects` of 200 such objects took 87 s.

**Cause.** A page of a scan had 1,000 rows, whatever their size, and `fsck` put all their extents into one statement. A checkpoint, a rebuild and the migration had the same pages.
A large deletion takes several batches, and waited 1.1 s for the caches after each.

**Fix.** A scan first measures its next rows, and ends the page at 4 MiB. `Submit` waits for the caches once, after the request's last batch.
With 1,000 objects of 600 parts, `fsck` now peaks at 92 MB instead of 599.

**Not chosen.** A running sum inside the scan's statement would save a round trip, but each row's content would pass through the window function.

**Cost.** One more statement for each page of `fsck`, a checkpoint and a rebuild. No request reads such pages.

**Not examined.** A rebuild of that index into PostgreSQL had not ended after 150 s. Its objects were copies of one source, so one transaction updates the same counts for every page.

**Tests.** `ScanOfLargeObjects` of the conformance suite, `TestLargeDeletionWaitsForTheCachesOnce`.
