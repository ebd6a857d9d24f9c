# Costs that must not grow with the library

**Problem.** In 0.4.0, catching up on 2,000 videos took 40 times the CPU among a million videos that it took among 22,000, and a delete up to 8 times. `list` gave 10,400 IDs a second.

**Method.** `bench/library.sh` on a busy machine, with the stores in memory. Each of its nine nodes has every video. Each figure is one run, and a cell with two has two runs.

| Videos per node | 22,000 | 1 million | 10 million |
| --- | --- | --- | --- |
| Catching up on 2,000 videos, CPU-seconds of all nodes | 0.83, 1.02 | 0.93, 1.21 | 1.82 |
| 2,000 deletes and their erasure, the same | 19.6, 15.5 | 24.7, 21.5 | 79.2 |
| From a restart after a crash until every group is served | 0.8 s, 0.8 | 0.9, 0.8 | 0.8 |
| `status` | 0.35 s, 0.35 | 0.38, 0.31 | 0.30 |
| Peak memory of the restarted node | 74 MB, 76 | 168, 176 | 541 |

[Reconciliation](set-reconciliation.md) keeps the catch-up within about twice the small library's. **The deletes among 10 million videos are not explained.**
A profile of the same deletes in another cluster of that size counted only 15 CPU-seconds in 70 s, without compaction or index lookups among its large items.
So the rest may be periodic work that fell into the interval, or erasures that came after the profile.

## Listing

| Version | IDs a second, among 1 million | CPU-seconds of all nodes |
| --- | --- | --- |
| Pages of 1,000, as measured for 0.4.0 | 10,400 | |
| Pages of 50,000, merged as sorted lists, and batches of groups that follow the density | 68,000 | 34 |
| A holder's slices double, instead of growing by a quarter, which was 24% of the profile | 105,000 | 19 |

The machine's load differed between these runs. Among 10 million videos, whose pages need fewer round trips, the last version gave 192,000.

A part of the library is every Nth group. Ranges of groups would shift when a cluster grows, and move videos between the directories of a divided export.
The client could have skipped other parts' groups by writing cursors, but each page would then fetch up to six groups for one that it keeps.
