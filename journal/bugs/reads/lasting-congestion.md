# Open: starved nodes stay congested after the load has ended

**Found by** the developers' [runs of 900 local nodes](../../scale.md), and again in a comparison of two releases at that size.

**Symptom.** 0.3.0 started 900 nodes on 8 cores in 71 to 103 s, and then idled at 0.6 cores. After a minute of uploads all 8 cores stayed busy, and `status` timed out, in 3 of 3 runs.
At 65c2c93 the same cluster did not start within 170 s, in 3 of 3 runs. 114 nodes on one core show the same: they were still congested 6 minutes after the uploads.

**Cause.** A node that waits for a core looks like a failed one. Each such verdict and each recovery causes pings, inventory comparisons and confirmations of deletions, which lengthen the wait.

**Tried.** Demotions whose leases expired were also repeated without end. A backoff of up to 5 minutes stopped those, but the core stayed full, so it was not kept.

**Partial fix.** Confirmations and audits each have a budget for the calls beyond their one per second: 0.5 per second, after a burst of 256. An audit also pays for its witnesses' calls.
A confirmation ignores its budget in an isolated region, and when a log is too short. Beyond a short burst, recoveries start one extra confirmation per 5 s.
`TestCongestedNodesBoundDeletionCalls` counts 1.5 pulls and 0.3 audit calls per node and second, against 3.7 and 4.1 without the budgets.
114 idle nodes on one core send 1.0 of each. After uploads they sent 1.4 pulls and 5.6 audit calls, and in the next sample, with the bursts spent, 0.9 and 0.1. The core stayed full, and pings were the most frequent message.

**Cost.** A node that has overdrawn its audit budget monitors nothing until it is refilled. After a congestion, the purge that follows a loss beyond the fault budget can so be minutes late, or absent if the lost nodes have returned by then.
`TestDeletionReachesCachesIfHoldersCrashAfterCongestion` showed that in about half of its runs, until [a busy node counted as alive](../../fail-closed-lookups.md#audits).

**Test.** `TestStarvedIdleNodesSendNoMoreRequests` is the expected failure. It shows the added requests; the simulation has no limit on CPU time.
