# A late candidate made a burst rebuild a video twice

**Found by** chance failures of `TestCrossRegionTraffic` on [starved cores](hedges-on-busy-cores.md).

**Cause.** Each candidate chose the resolver alone. A gateway that hedged the first candidate got another resolver from the second.

**Fix.** A primary proposes its choice to the other two candidates before it answers. The third candidate keeps the first choice that it sees, and its vote decides.
If that vote is 10 ms later than the other primary's, the latter counts, so no single hung candidate delays a read further. The hedges of a [slow resolver](slow-or-lost-resolver.md) are unchanged.
A gateway also keeps to a named resolver that is only suspect, as the candidates do.

| Alternative | Outcome |
| --- | --- |
| Adopt whichever vote comes first | Built. When both primaries resumed together, they could agree with each other against the third candidate |
| A resolver that depends only on the ID | Not built: nearly every cold byte would take one more transfer and digest |

**Cost.** A cold view starts one local round trip later, and its candidate sends two small calls then and every 2 s. The shedder's lookup latency includes that round trip.
An exception for kilobyte videos was [later removed](small-video-had-two-resolvers.md). A shared or later range of a request waits up to 280 ms for a resolver that is [already suspect](suspect-resolver-delayed-reads.md).
A resolver that is silent for longer is still replaced. Nodes of 0.3.0 refuse the new method, and choose alone.

**Measured.** With three copies of `TestCrossRegionTraffic` and 16 busy loops on two cores, 1 of 18 runs had a second rebuild before, and none of 36 after. That is too few to show a rate.
One of those 36 still failed, with 0.683 bytes per byte against a limit of 0.669. The excess equals one hedged shard of one range, as for a starved holder that misses a ping. No fix for that was tried.

**Tests.** `simulation.TestBurstWithLateCandidatesHasOneResolver` and `TestLateCandidateCausesNoSecondRebuild`.
As an expected failure, the latter read through a gateway of another region, which no fix could have passed.
