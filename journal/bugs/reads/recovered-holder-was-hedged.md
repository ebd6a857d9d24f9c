# One short pause made many later ranges fetch a spare remote shard

**Found by** traces of `TestCrossRegionTraffic` on starved cores. Its cold reads sent up to 0.34 bytes per byte across regions instead of 0.20.

**Cause.** One delay of about 50 ms makes all concurrent reads of a holder late, and it then counts as slow for up to eight timely answers. Each of those ranges asked another region for a spare shard at once, although the holder had recovered.

**Fix.** A range of several chunks counts on a slow local holder for 20 ms. A first chunk still hedges at once.
On starved cores a healthy holder often needs longer, and no gain showed there: the cold reads hedged in 7 of 66 runs, against 9 of 98 before.

**Cost.** While a local holder really is slow, such a range takes up to 20 ms longer.

**Test.** `simulation.TestRecoveredHolderCausesNoHedgeOfLaterRanges`.
