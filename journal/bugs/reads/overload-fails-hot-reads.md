# An overload fails hot reads (open)

**Found by** a benchmark at 120% of the peak, in which 65,000 hot reads failed.

**Cause.** Shedding frees only the cold reads' share of the cores. Beyond that every request queues for a core, until the clients reach their own limit of requests in flight.
A second cause, [cold reads that held every connection](../http/cold-reads-held-every-connection.md), is fixed.

**Tried.** The nodes' budget of hedges is back, with its test, for a gateway's reads of replicas. It had been removed because one slow disk exhausted it.
Now a hedge that wins is refunded, and an overdue request is hedged without it. **No gain was shown.**

Twelve nodes on 2 cores of a busy shared machine, small videos, alternating runs:

| Load | Build | Failed hot reads | Hot p99, ms | CPU per read, µs |
| --- | --- | --- | --- | --- |
| `--workload overload --rate 21000` | 0.3.0 | 0, 0 | 70, 71 | 77, 76 |
| | With the budget, and the other fixes since | 0, 0 | 160, 162 | 81, 78 |
| The same at 26,000 | The same | 125,493 of 1.7 million | | 84 |
| The mix at 21,000 for 20 s | Before the changes to hedges and cancellation | 0, 0, 3,214 | 504, 324, over 1% failed | 85, 75, 86 |
| | After them | 1,311, 0, 0 | 1,344, 266, 389 | 85, 76, 73 |
| | After them, without the budget | 1,261, 0, 6,882 | 868, 152, over 1% failed | 87, 76, 94 |

Both runs of the first pair were worse than 0.3.0. The last three rows were meant to find the cause, but their noise exceeds any difference.

**Reproduced without cold reads.** Nine nodes on one core served 10,000 cached reads a second without a failure. At 90,000 the core was full at 37,000 a second,
and 59% failed: the generator did not send 316,953, and 2 timed out. No node refused one. With nothing left to shed, no policy serves an open loop above the cores' rate.

**Tests.** `TestHotReadsSurviveACPUOverload` is the expected failure.
The budget has `admission.TestRetryBudgetAllowsABurstAndThenAShare`. [The admission controller](../../admission.md) has since kept a part of such a load in time.

**A smaller share for the oldest request was tried, and not kept.** By Little's law, one turn in 32 instead of 8 leaves 3% of the requests late instead of 12%, but those then outlast the clients' timeout, and are repeated.
`bench/goodput.sh` offered 16,000 small reads a second to twelve nodes on one core. The goodput was 3,605 unchanged and 328 with it, and neither recovered within 20 s.
These are single runs on an overloaded machine, in which the generators lagged by 1.7 and 2.7 s. So they show no gain, but do not measure the loss.
