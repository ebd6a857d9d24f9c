# On full links an upload crossed regions three times

**Found by** an independent stress test: 3.07 cross-region bytes per uploaded byte on links of 100 Mbit/s, with healthy nodes logged as stalled. `TestCrossRegionTraffic` had once measured 2.19 on two cores.

**Cause.** The queues toward two regions differ, so one region was late after the other's acknowledgement. The gateway dropped its targets, even those that had been sent every chunk, and repair sent the video there again.
Stalling two nodes of a region for 2.2 s gave 2.18, which fits the test's failure. That failure itself was not reproduced.

**Fix.** A region that has not acknowledged a step gets its grace period only after its targets have stopped receiving large requests, which they already reported to the transport.
A late target is only skipped, and gets its seal if it catches up before a further chunk starts. A replacement waits for a timely target, which may become its source in the same region.
The same load now gives 2.03 (one run).

**Cost.** An upload waits for a region whose link alone is full, instead of writing three replicas in each other region.

**Tests.** `TestTimeOnLinkMakesNoRegionLate` and `TestUploadCrossesRegionsTwiceDespiteLateRegion`.

On two busy cores, `TestCrossRegionTraffic` then measured at most 2.015 for uploads in 15 runs. One run exceeded its limit for a burst of cold reads, as did 2 of 20 runs of release 0.3.0.
[Hedges of healthy holders](../reads/hedges-on-busy-cores.md) caused the excess.
