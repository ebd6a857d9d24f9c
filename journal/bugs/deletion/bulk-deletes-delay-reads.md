# Open: bulk deletes at a high concurrency delay cold reads

**Found by** [the measurement of bulk deletes](../../audit-lines.md). With `delete --concurrency` of 256 or more, cold p99 exceeds 200 ms. At the default of 64 it stays below.

**Cause.** A delete costs every node some CPU time, and nodes do not pace deletes.

**Tried and undone.** The gateway passed each delete through a pacer like that of repair, which has a minimum rate while the process waits for cores.
The runs deleted 1,700 videos at a concurrency of 1,024, on 9 nodes and 3 cores, beside cold reads:

| Minimum rate per gateway | Cold p99 in ms at 300 reads a second, all gateways (two runs) | At 1,000 reads a second, one gateway (one run) |
| --- | --- | --- |
| Not paced | 1,130 and 590 | 418 ms; no delete failed |
| 128 a second | 557 and 365 | Not run |
| 16 a second | 127 and 104 | 236 ms; 698 deletes failed |

The rate that protects the reads makes deletes wait beyond their deadline of 4.5 s. It would also apply to takedowns and to the S3 gateway's collection under default settings, which is worse than the bug.

**Two prototypes in the nodes were not kept.** These are single runs on 3 cores of a busy machine, beside 300 cold reads a second. Each cell has the cold p99, or the failed reads of about 1,800.

| Build | 9 nodes, concurrency 1,024 | 30 nodes, 256 | 30 nodes, 1,024 |
| --- | --- | --- | --- |
| Unchanged | 11 failed | 185 failed | 1,183 failed, and so did deletes |
| A pacer with a minimum of 32 a second, and a random wait of at most 4 s before the deadline starts | 160 ms | 92 failed | 2,785 ms |
| One call per holder for a gateway's deletes of 30 ms | 61 ms | 395 failed | 2,458 ms |

Both act on one gateway, and a client spreads its deletes over all of them, so their effect falls with the cluster's size. The pacer also doubles a delete's deadline.

**Fixed for the `delete` command,** which sees the latency of the whole cluster. It starts at 64 requests, and raises that toward `--concurrency` only while four fifths of them are within 30 ms of the fastest.
These runs alternate on one cluster of 9 nodes, and each deletes 5,028 videos:

| `--concurrency` | Before | After |
| --- | --- | --- |
| 64 | 340 ms, in 11.9 s | The same requests |
| 256 | 655 ms, in 5.8 s | 137 ms, in 10.5 s |
| 1,024 | 254 and 214 reads failed, in 5.5 and 5.0 s | 328, 195 and 143 ms, in 11.6, 11.3 and 10.5 s |

With 300 ms between regions the cores had spare time. A concurrency of 1,024 then took 14.9 s at a cold p99 of 139 ms, against 25.3 s at 64.

**Cost.** A high concurrency gains little on busy cores, or if the latency differs by over 30 ms between nodes for another reason.

**Still open** for any other client that sends hundreds of deletes at once, because nodes do not pace them.

**Tests.** `TestBulkDeletesExceedTheDefaultConcurrencyOnlyOnIdleCores` covers the command. `TestBulkDeletesArePacedWhileCoresAreBusy` is the expected failure of the nodes.
