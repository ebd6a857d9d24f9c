# A burst of multi-range reads deadlocked a gateway

**Found by** a code review, and an independent stress test on real processes.

**Symptom.** 600 clients asked one node for two ranges each of uncached videos. About 500 got no response. Afterwards every cache miss
on that node failed or hung until a restart, while `/healthz` answered `200`.

**Cause.** Hold and wait. The stream of the first range kept one of the 256 units of the read budget, and the admission of the second range
waited for another, without a deadline.

**Fix.** The later ranges are admitted before the first one is fetched, so no stream is open during that wait. This covers every part of the budget.
Suspending the first stream also ends the deadlock, but leaves its chunk outside the budget for as long as the request waits.

**The other semaphores** were read for the same pattern:

| Semaphore | Why it cannot deadlock |
| --- | --- |
| A gateway's upload chunks | An upload waits while it holds units, but the targets' answers and timeouts release those, not the waiting goroutine. The two budgets are taken in one order |
| Repair's bytes in flight and decoded bytes | Each holder is a goroutine that takes no further unit of the same budget |
| Encoding, relays of partial sums, promotions | Taken once. The calls below them take another budget or none |
| The resolver's window | Taken once per range, and its calls are answered from disks |
| Further chunks of a range, upload replay, outage probes | Never waited for |

**Cost.** None.

**Test.** `gateway.TestRangesAreAdmittedWithNoStreamOpen`.
