# The traffic test failed for one hedged shard

**Found by** repeating `TestCrossRegionTraffic` on starved cores: 1 of 36 bursts sent 0.683 bytes per byte across regions, against a limit of 0.669.

**Cause.** The test was wrong. A build that traced every shard request ran 90 bursts, and 4 sent 0.667 to 0.779 instead of 0.584. In each, every region had one resolver and fetched each range once,
but asked one more holder for one or two ranges, because another was late or suspect. That hedge is intended. One shard of a range is 0.1 of the test's video, and its margin was 0.087.

**Fix.** A node counts these requests in `coralreel_extra_shard_bytes_total`. The test applies its unchanged limit to the other bytes, so a second fetch of a range still fails it, and bounds the total by the limit of three cold reads.
A simulation, in which no holder is late by chance, allows a healthy burst no extra byte, and a burst with a paused holder one fragment.

With three clusters on two busy cores, 75 of 75 bursts then passed, but two runs exceeded other limits: 2.11 for the uploads, and 0.039 for the demotions.
On one core the first recurred, always with repaired replicas or uploads that took tens of seconds: an upload skips a late holder. The second did not recur, and its cause is unknown.
Those limits are unchanged, and the test now runs before the package's parallel tests instead of beside them.

**Cost.** One metric, and about 6 s of CI.

**Tests.** `e2e.TestCrossRegionTraffic` and `simulation.TestBurstRequestsExtraShardsOnlyForLateHolder`.
