# After a rebuild in a cluster that refused writes, an acknowledged key stayed unreadable

**Found by** `TestS3HistoryDuringSilentFailures`, which kills the gateways during a batch, and then loses a region and two machines.

**Cause.** An earlier fix hides the keys of a rebuild's last batch until its segment is known to be durable. That needs a writer, which such a cluster does not allow.

**Fix.** If the marker that the batch retires still exists, no database has applied it, so the rebuild omits it. The rebuilt database names that marker, and is outdated if the batch is acknowledged later.

**Cost.** None. The keys are still hidden after `--until`, or if the database was lost during a takeover.

**Tests.** `TestRebuildWithoutWritesServesAKeyOfAFailedBatch`.
