# Finding differing videos by set reconciliation

## Problem
Repair and `status` listed every video of a bucket whose digest differed. Catching up on 2,000 videos took 0.4 CPU-seconds among 22,000 videos, and 16 among a million.

## Options
| Option | Result |
| --- | --- |
| A digest tree | Not built |
| **An invertible Bloom lookup table of the 35-bit key prefixes that the locator tables hold** | Chosen. It takes two round trips, and changes no stored format |

A sketch is only a hint. Its difference counts only if it explains the digest of every bucket, and otherwise the buckets are listed as before.
Messages and index reads follow the difference, but building a sketch still visits every prefix of the differing buckets in memory.
`status` uses the same comparison, and one node of each cell surveys that cell.

## Measured
`BenchmarkScale` of the store, with these locator tables: one run with three restarts, on 4 cores of a loaded machine, and without a baseline.

| Fragments | Opening | Until the locators are loaded | Peak memory after a restart |
| --- | --- | --- | --- |
| 3.4 million | 0.3 to 0.8 s | 1.5 to 2.3 s | 297 MiB |
| 34 million | 0.7 to 1.6 s | 7.4 to 13.2 s | 820 MiB |

[Another entry](library-size.md) has the CPU time of a catch-up. **Not measured:** the duration of `status` under load or in a large cluster.
The simulation shows only that no bucket is listed (`TestCatchUpListsNoBucket`, `TestStatusInspectsOnlyDifferingVideos`).

## What went wrong
A fragment holder first reported its peer's digest of tombstones from after the comparison. If that peer had just caught up, the digest equalled
those of the remote candidates, which were then skipped. The holder became ready with the fragment of a deleted video.
It now reports the earlier digest (`TestCatchUpComparesTombstoneThatFirstSourceReceivesLate`).

The random schedules have few videos per group, and small buckets are listed. So they were also run once with those thresholds at 0, and 150 new seeds of each passed.
