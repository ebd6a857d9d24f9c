# Three latency limits were below the simulation's worst case

**Found by** repeating the simulation with latencies drawn near their extremes, and recording how close each comparison came to its limit.

**Symptom.** In that build, the tests below failed in 2 to 20% of their runs, by at most 1.5 ms. Without it they passed 180 to 300 runs, but came within 2 ms of their limits.

**Cause.** The tests were wrong. A simulated round trip takes 80 to 100 ms between regions and up to 0.5 ms within one, and each limit left out a part of that.

**Fix.** Each limit is now the sum of the longest latencies on the intended path, so one more round trip between regions or one more timeout still fails the test.

| Test | Limit | Added check |
| --- | --- | --- |
| `TestColdReadsAvoidACutRegionWithinASecond` | 101 ms instead of 100 | The cut region gets no shard request |
| `TestColdReadDoesNotWaitForPausedResolver` | 303 ms instead of 300 | The rebuild starts within 203 ms, where a short round trip had allowed 220 |
| `TestUploadDoesNotWaitForStalledDisk` | 225 ms instead of 220 | None |

**Cost.** None.
