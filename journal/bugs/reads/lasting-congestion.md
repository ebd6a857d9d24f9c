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

**Two more attempts failed.** 114 nodes on one core took small uploads for 45 s. Each build was an upper bound of its idea, and unfit for release. The figures are single runs on a busy machine.

| Build | Use of the core while idle | The core stayed over 90% busy after the load for |
| --- | --- | --- |
| Unchanged | 37% | 125 s |
| A peer's recovery starts no comparison, ping or confirmation | 36% | 115 s, in a run beside the first |
| A ping after 500 ms instead of 20, unresponsive after 3 s, down after 15 s | 20% | 80 s, and then at 78 to 102% for the remaining 90 s |

So the requests that the test counts are not what keeps real nodes busy, and suppressing them would pass it without a gain. A profile of ten congested nodes had no dominant part:
writes to peers took 20%, handlers 19%, handshakes 14% and the failure detector 10%. Their logs showed thousands of record deletions a minute, so a part of that time is real work that the load has left.

**Damping by peer was tried, and not kept.** A peer's first recovery acted at once, and its later ones together at the end of a minute.
The test's requests fell from 2.3 to between 1.53 and 1.59 times the idle count, in four seeds, against a limit of 1.5.
Two clusters of 114 nodes then ran side by side, each on one core, with 100 small uploads a second for 45 s. The core stayed full for 60 s afterwards without the damping, and for 40 s with it. Both were idle again after 100 s.
One pair of runs cannot show so small a gain, and a peer that fails twice would wait up to a minute longer for its repair and its missed deletions.

**Test.** `TestStarvedIdleNodesSendNoMoreRequests` is the expected failure. It shows the added requests; the simulation has no limit on CPU time.
