# The traffic test failed for one hedged shard

**Found by** repeating `TestCrossRegionTraffic` on starved cores: 1 of 36 bursts sent 0.683 bytes per byte across regions, against a limit of 0.669.

**Cause.** The test was wrong. A build that traced every shard request ran 90 bursts, and 4 sent 0.667 to 0.779 instead of 0.584. In each, every region had one resolver and fetched each range once,
but asked one more holder for one or two ranges, because another was late or suspect. That hedge is intended. One shard of a range is 0.1 of the test's video, and its margin was 0.087.

**Fix.** A node counts these requests in `coralreel_extra_shard_bytes_total`. The test applies its unchanged limit to the other bytes, so a second fetch of a range still fails it.
The same limit on all bytes is an expected race, because the hedges remain **open**: a holder that waits for a core cannot be told from a paused one, and a longer wait for all of them [failed the latency tests](../../fault-tests.md).
The hedges of a holder that has already recovered have [their own fix](../reads/recovered-holder-was-hedged.md).
A simulation, in which no holder is late by chance, allows a healthy burst no extra byte, and a burst with a paused holder one fragment.

With three clusters on two busy cores, 75 of 75 bursts then passed, but two runs exceeded other limits: 2.11 for the uploads, and 0.039 for the demotions.
Another 98 starved runs showed neither. Pausing two random nodes at a time, for up to 1.5 s, showed both:

| Ratio | Trace | Outcome |
| --- | --- | --- |
| Uploads: 2.11 to 2.20 in 6 of 24 rounds | No target of one region had sealed after the grace period of 1 s. The upload needed that region, so its replacement copied one or two ranges from another | Unchanged: it is the failover that keeps the upload from waiting for the paused nodes |
| Demotions: over 0.03 in 12 of 24 rounds | Repair rebuilt fragments that an encoder had omitted | [Fixed](../tiering/demotion-omitted-paused-holder.md) for pauses within the grace period |

The promise of two crossings is for a cluster without failures, and a node that other tests starve for a second has failed. So the test runs alone.

**Cost.** One metric.

**Tests.** `e2e.TestCrossRegionTraffic` and `simulation.TestBurstRequestsExtraShardsOnlyForLateHolder`.
