# The status compares records

Independent tests found four ways to a false "whole", "none at risk" or "safe to stop", and each ended in unreadable or lost videos:
[a former slot's fragments](former-slot-fragments.md), [uncommitted fragments](uncommitted-fragments.md), [a moving slot](moving-slot-duplicates.md) and
[traffic](traffic-hides-missing-replica.md). All had one cause. The status subtracted counts, so any surplus offset a shortfall.

## Design

One function assesses one video by its records. Digests only decide for how many videos its result stands.

1. **Summaries.** A holder has a group's videos only if its digest equals theirs. If all are equal or silent, the counts are exact.
2. **Bucket digests,** likewise. A bucket that differs is asked for again, because a write in progress soon ends.
3. **Records.** The videos with a replica are inspected and subtracted from the digests. That settles uploads, and demotions that run or have failed.
   If the remainders differ, the bucket's committed videos are inspected too.

A video that lacks a record on a holder without a visible fault is inspected again for 2.3 s. So no upload is left out for its age, and no clock matters.
Only calls of 0.2.0 are used, so one code path serves a mixed cluster.

One status inspects at most 50,000 videos for its verdict, and 5,000 to make its counts exact. Beyond that, a holder with a visible fault counts as lacking
the whole bucket, and any other difference makes the group unassessed. So does such a bound, unless some video is proved to be at risk, and so does a comparison that takes over 10 s.

## Options that lost

| Option | Why not |
| --- | --- |
| More rules on counts, such as "no holder has lost anything since its repair" | A draft with that rule called 19 of 60 videos safe at 3+2 replicas, after a third candidate lost the replicas that stood in for a full region's. `TestLossOfThirdReplicaPutsVideoAtRisk` keeps the case |
| List every differing bucket | At 5,000 videos per bucket, each demotion in progress would cost megabytes |
| Digests per fragment index in the store | They change the checkpoint's format, and so prevent a rollback |
| No timeout, and a holder that fails a call counts as silent | With 12 nodes saturating 4 cores in a bulk load, one status took 43 s, and the next counted 20,945 videos at risk |
| A replica counts as every fragment | It was built and removed. The rule never counts across tiers, as [model.md](../../model.md) explains |

## Cost

- An idle, healthy cluster costs what it did. A group with writes in progress costs about 45 calls per round of bucket digests at width 9, and 65 bytes per inspected video and holder.
- The verdict is `UNKNOWN` while over 50,000 videos need inspection, as in a bulk demotion with a larger backlog, or while calls take about a second.
  In the saturated bulk load above it was mostly `UNKNOWN` after 12 s, where 0.3.0 said `AT RISK` after 2 to 7 s.
- A node of 0.2.0 or 0.3.0 does not state its fragment indexes. In a group whose slots have ever moved, all its videos need inspection.

## Checks

Every status of the simulation is compared with the disks (`collectCheckedStatus`), and `TestStatusSeeds` polls during random schedules: the former code failed 5 of its 24 seeds.
`coralreel check` compares each verdict during a repair with placements, by the rule `false_verdict`.

The limits above were those of the first version. [The holders now share the comparison](status-comparison-on-holders.md).
