# Limiting replicas by the storage ratio

## Problem
A node's replica budget was 80% of its fast disks. [Width 12](stripe-width.md) wants a fast tier of 15% of the library, but a raised width applies to new videos only.
Such disks over stripes of width 9, or over a library that is still small, exceed a storage ratio of 1.9: about 1.98 for the former, by calculation.

## Design
With `heat.max_storage_ratio`, each node gives its replicas what the ratio leaves of its own share of the library. That share is the video bytes that its fragments stand for,
plus a sixth of each video without a stripe. The shares add up to the library, so no node needs a message. A budget per cell would be more even, but needs a protocol, and was not built.

In the deterministic simulation at width 3, reads that give a ratio of 6.80 without the limit give 3.84 with a limit of 3.8, and 4.60 with 4.6.

## Why it is off by default
| Default | Objection |
| --- | --- |
| 1.9 | Stripes alone exceed it below width 9, and for kilobyte videos. Those clusters would keep almost no replica |
| 1.9, unless the stripes exceed it | Width 9 would then have fewer replicas than width 7, and a grown cluster would lose its replicas on the day that its mean falls below 1.9 |
| 1.9, with a floor | A young cluster would still rebuild more than in 0.4.0, beside empty disks that are already paid for |

## The cost of each stripe
The policy priced every video as 15-of-27. It now uses the width of the video's group, and the stripe's bytes with start shards. By itself that gains nothing measurable at one width:
with 100 million reads of seed 1, the rebuild share stays at 9.92%. The release threshold is 0.073 views per half-life at width 3, whose rebuilds cross no region, 0.044 at 9 and 0.042 at 12.

## Check against a running cluster
`coralreel simulate --replay` on 39 local nodes whose width was raised from 9 to 12, with a half-life of 2 s, on 4 cores of a heavily shared machine. Counts are predicted / actual, in single runs.
The videos have about 8 KB, so their stripes take 2.26.

| Limit | Seed | Demotions | Promotions | Rebuilds |
| --- | --- | --- | --- | --- |
| None | 8101 | 181 / 197 | 151 / 170 | 3,338 / 3,442 |
| None | 8102 | 183 / 197 | 148 / 165 | 2,611 / 2,697 |
| 2.50, which does not bind | 8101 | 181 / 196 | 151 / 168 | 3,338 / 3,442 |
| 2.36 | 8102 | 183 / 210 | 148 / 188 | 2,611 / 2,777 |
| 2.33 | 8101 | 252 / 286 | 216 / 348 | 3,571 / 3,862 |

Without pressure, every counter is within the tolerance of 15%, and rebuilds within 3.2%. **Under pressure the cluster rebuilds 6 to 8% more than predicted, and its promotions fail the check.**
The likely cause is granularity: the simulator has one budget per region, while each of these nodes has room for only 5 to 8 replicas. A node of the target fleet has room for about 180,000. That was not tested.

## A full heat table
A table whose entries all had more than one view refused every new video, so after two scans a watched video got no heat.
Admitting every key would let a third scan evict popular videos. Refused keys now count their views in a second table of a sixteenth of the size, which always evicts its coldest sampled entry,
and move to the main table once they are hotter than an entry there. It is allocated at the first refusal, and is not saved, so the snapshot's format and size are unchanged.

## The sample stalled reads
A node samples its stripes again when its fragments have grown by 5%, which in the small mix happens on all nodes at once, about every 20 s.
In three runs at 88,000 reads/s, every second window had a hot p99 above 50 ms, and up to 104. A profile by half-seconds showed one burst of 0.55 CPU-seconds, all of it in the sample's listings.
The periodic repair round was suspected first, because it has the same interval. A sample now pauses after each group, for 100 times as long as that group took.
