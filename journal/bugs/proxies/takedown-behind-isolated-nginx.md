# The runbooks let an isolated region refill nginx's cache after a takedown

**Found by** an independent run of the runbooks.

**Symptom.** During a partition, one read after `delete` and the purge cached the video again, for an hour.

**Cause.** An isolated region serves its replicas, and nginx moves only the reads that fail. The Partition runbook said that both proxies leave the region, so an operator skipped that step of the takedown.

**Fix.** Both runbooks say what nginx does, and when to purge it. No program changed.

**Test.** `TestFeedThroughProxies` has the reads in an isolated region. No test runs the two runbooks together.
