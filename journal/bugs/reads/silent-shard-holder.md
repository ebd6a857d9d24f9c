# A silent holder cost a large range four round trips

**Found by** an independent stress test.

**Symptom.** A cold range of 4 MiB takes 95 ms. Just after a remote holder was paused it took 420 ms, and just after a link was cut up to 650 ms.

**Cause.** Each shard's latency limit allowed for a connection in slow start, and a bulk call was pinged only after 200 ms.

**Fix.** Even a connection in slow start delivers its first bytes after one round trip. Once one holder of a region has replied, another that has sent nothing
is late 45 ms after that round trip, or later if the first reply was slow. The bulk calls of a client's read are pinged after 100 ms.

Dropping the allowance was considered. It would hedge every idle connection beside a busy one, at up to half more bytes between regions.

Those reads now take 215 to 250 ms after a pause, and 365 to 520 ms after a cut. That is still up to one round trip more than the manual states.

**Cost.** A holder whose disk is that much slower than its region's fastest costs one more shard.

**Tests.** `chunkfetch.TestPlanHedgesASilentHolderButNoneInSlowStart` and `simulation.TestSilentHolderCostsALargeRangeOneRoundTrip`.

**Open.** `TestSilentHolderAddsAtMostOneRoundTrip` is the expected failure: 218 ms, against 93 ms without the fault.
A silence shows only after one round trip and a margin, and the hedge takes another, so only a spare shard in the first requests can meet the limit.
That was tried, and passed the test. It was not kept: every rebuild then fetches 7 remote shards instead of 6, and `TestBurstRequestsExtraShardsOnlyForLateHolder` fails.
The excess after a cut does not reproduce in the simulation (at most 268 ms), which has no TCP and its own failure detector.

**A shorter margin was tried too,** counted from the replies of the holder's region. Each row has 20 seeds of that test, whose limit is 200 ms.

| A silent holder is hedged | Latency, ms |
| --- | --- |
| As now | 208 to 235 |
| 10 ms after the region's second reply, which a rebuild of width 5 never gets | 208 to 235 |
| 20 ms after its first reply | 191 to 209 |
| 10 ms after its first reply | 181 to 199 |

The last one meets the limit, but is within the jitter of a healthy link, and was not kept. `TestBurstRequestsExtraShardsOnlyForLateHolder` failed with 4 of 4 seeds, once without any late holder.
A spare holder could instead ping the asked ones within its own region, and send its shard for a silent one. That is a new protocol, and was not built.
