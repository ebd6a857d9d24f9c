# An upload failed late when disks had just stalled

**Found by** an independent review of refused uploads, which saw failures after up to 6.7 s instead of 5 s in 6 of 8 repeated stalls. 0.3.0 took 6.8 s.

**Symptom.** The repetition is not needed. The disks of a region and three more machines stalled under 20 uploads a second of 20 to 600 kB, on 9 and 12 processes.
In all 6 stalls, including both first ones, some uploads that began within about 3 s of the stall failed after over 5 s: most after 6.5 s, and the slowest after 7.7 s. Most got `504`.

**Cause.** An upload meets the stalls one after another. Its targets report theirs after 3 s, or count as late after 1 s. Only then, up to 3.2 s after the body, the gateway asks the region's third candidate.
That write blocks too, and is reported after 3 s of its own. The attempts to store the tombstone add 0.4 s. All five traced uploads had this sequence; the few beyond 6.6 s were not traced.

**Options.** Each was at first rejected on paper.

| Option | Objection |
| --- | --- |
| Fail 4.5 s after the body | Until it answers, the gateway cannot tell a stalled replacement from one that fetches a large video. A holder that the upload needs is promised 4 to 20 s per step |
| Report a write as soon as all of its node's volumes are stalled | It only shortens some cases: an idle volume is found stalled up to 7 s after the fault |
| Write to all nine candidates once one target is late | It adds replicas and cross-region bytes whenever a link is full |

**Fix.** The first option, with evidence. An upload fails 4.5 s after its body only if a candidate has reported a stalled disk, and the failed candidates are in more than one region.
That exceeds the faults with which uploads must continue, and a full link alone causes no such report.

**Cost.** Such an upload fails even if its replacement was only slow. Its retry avoids the stalled nodes.

**Tests.** `simulation.TestUploadWhoseReplacementStallsFailsInTime` and `upload.TestRefusalDeadlineNeedsFaultsInTwoRegions`.
