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
Batching a gateway's deletes into one call per holder would lower their cost instead, and was not built.

**Test.** `TestBulkDeletesArePacedWhileCoresAreBusy` is the expected failure.
