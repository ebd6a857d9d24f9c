# A node whose host withholds its cores serves late, and refuses reads

**Found by** [the runs on separate machines](../../runs-fleet.md), all of which missed the latency limits. It is open.

**Cause.** A node serves every hit that reaches it, and cannot pass a request to another node. Once its host grants less CPU time than its share of the load needs, its queue grows,
although its region has enough. Its admission then refuses uncached views, which frees too little. [The overload's journal](overload-fails-hot-reads.md) has the attempts at such a queue. None was made for this entry.

**Test.** `simulation.TestReadsMeetTheirLimitsWhileAHostWithholdsCores` loads five nodes to half a core each for 2 s, and gives one of them a third of its core. It expects each of these three failures, and had them with 56 of 56 seeds:

| | Hot p99 | Cold p99 | Refused cold reads, of 100 |
| --- | --- | --- | --- |
| Whole cores | 0.5 ms | 38 ms | 0 |
| One starved node | 952 ms | 2.8 s | 8 to 10 in two runs |

**What it does not show.** The event loop, the data path and the admission are the product's. The CPU time of a request is a constant, and the test reports each request's wait to the admission and asks it as the HTTP handler does,
because the simulation has no sockets. Its clients do not avoid a slow node. It has one cell, so it says nothing of whether the limits hold on 2,400 nodes with dedicated cores.
