# The traffic test failed for one hedged shard

**Found by** repeating `TestCrossRegionTraffic` on starved cores: 1 of 36 bursts sent 0.683 bytes per byte across regions, against a limit of 0.669.

**Cause.** The test was wrong. A build that traced every shard request ran 90 bursts, and 4 sent 0.667 to 0.779 instead of 0.584. In each, every region had one resolver and fetched each range once,
but asked one more holder for one or two ranges, because another was late or suspect. That hedge is intended. One shard of a range is 0.1 of the test's video, and its margin was 0.087.

**Fix.** A node counts these requests in `coralreel_extra_shard_bytes_total`. The test applies its unchanged limit to the other bytes, so a second fetch of a range still fails it, and bounds the total by the limit of three cold reads.
A simulation, in which no holder is late by chance, allows a healthy burst no extra byte, and a burst with a paused holder one fragment.

**Cost.** One metric.

**Tests.** `e2e.TestCrossRegionTraffic` and `simulation.TestBurstRequestsExtraShardsOnlyForLateHolder`.
